# FA4: Two stores that had lost their sound said that there was none

State: fixed

Found by: a tester of [the change that spares a slow server](../slow-servers.md)

**How it showed.** On real servers, two stores lost their objects, and the third server was slow or off. An export said "the archive holds no audio", though the third had every frame.

**Cause.** A store's empty list passed for an answer, though its server's catalogue named the page.

**Fix.** Each listing is held against the catalogues' counts, less what is erased. If it is short and a server is missing, it waits for that one, or fails. If all three answer, an export says that sound is lost, even where no later frame shows a hole.

**Cost.** A page that every store has partly lost cannot be read while a server is off.

**Test.** `tests/archive/test_emptied_stores.py`

**Rerun.** The tester's script held twice.
