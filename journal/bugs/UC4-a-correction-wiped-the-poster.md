# UC4: After any correction, a poster's readers lost their lines at the close

State: fixed

Found by: a tester of the clients

**How it showed.** Staff corrected a typo in the open meeting. At the close the page was emptied, and Save went.

**Cause.** A correction changes the edition, and a connected reader learnt editions only in snapshots. The close's looked like an erasure.

**Fix.** Once its lines have followed the store, the feed sends `edition_now`. That vouches only for lines since the last reset, so the page keeps the old edition on any that it carried over one.

**Cost.** A new field in the feed. A close within about a second of a correction may still clear the page.

**Test.** `tests/proxy/test_after_a_correction.py`, in Chromium.
