# XC9: A page's export hung for good if its proxy froze

State: fixed

Found by: a tester of the clients, with two proxies and a real browser

**How it showed.** A guest was downloading 14 MB on a slow line when the proxy froze. A minute later the button still said "Exporting…", and did nothing. After a kill, no file came until it was pressed again.

**Cause.** A page watched its proxy only until the answer's head had come.

**Fix.** A download that breaks, or has had no byte for 20 s, begins again once, at whichever proxy answers. If that fails too, the page says so.

**Cost.** None. A clip's body is still not watched.

**Test.** `tests/proxy/test_meeting_page.py::test_an_export_whose_bytes_stop_coming_begins_again`

**Rerun.** Once, with a frozen proxy. The file came.
