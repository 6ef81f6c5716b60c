# RC1: After one missed close, no meeting was called saved again

State: fixed

Found by: a tester of the record and the orders.

**How it showed.** The gateway's cable was pulled, and the meeting was closed. All its sound reached the archive. But it stayed `saving`, as did every later meeting, and no erasure ended until the gateway was restarted. No alarm spoke of it.

**Cause.** Frames from after the missed close are erased, and so get no `saved`. The live API's memory asked whether a stream's first frame with no `saved` was erased, and dated that frame by counting back in steps of 64 ms.
If room time was fast, that date lay just before the erased span. The report's `behind_from` then stayed there for good.

**Fix.** That guess is deleted. The leader joins what its writer, its streams, its room track and its reckoning have yet to save into one set, and reports it as `unsaved`. A meeting is saved once that set does not overlap it.
`behind_from` now only says that keepers may have frames of any age. It, `owed_from` and `stranded` stay in the report, for a proxy of 0.5.0 and for an erasure's wait.
A proxy raises `saving_behind` for a meeting that is still `saving` a minute after its stop.

**Test.** `tests/gateway/test_unsaved.py`, and `tests/proxy/test_long_unsaved.py` for the alarm.

**Cost.** One more field in the gateway's report.
