# N490: A restored first machine forgot the other hosts, if it had been tried before

State: fixed

Found by: a tester of N442's fix, with real processes

**How it showed.** A replacement was started once, given the backup, and started without `--hosts`. A deletion then exited with 0, and the other machines kept every frame.

**Cause.** [N442](N442-a-host-stranded-a-copy.md)'s refusal takes any earlier start for proof that the archive is here.

**Fix.** The hosts are also remembered in the proxy's folder, which is what is backed up.

**Test.** `tests/archive/test_stranded_copies.py::test_the_backup_of_the_proxys_folder_remembers_the_hosts`.

**Cost.** **Format:** the file `proxy/hosts`. An older backup lacks it.
