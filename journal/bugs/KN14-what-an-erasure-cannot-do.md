# KN14: Limits of erasing and muting that were listed as faults

State: open

Also: WK12, WK17, WK18, WK38, WK42

Found by: a reader of the journal and the documents

Each is true, and none was run. None was changed, for the reason given.

| Id | The limit | Why it stays |
|---|---|---|
| KN14 | Erasing a talker takes others' speech of those moments, and misses speech that no stream of theirs has. | Every microphone has every voice, so no exact erasure exists. The preview says what would go, a stream that may be theirs is put in doubt, and `delete` takes everything. |
| WK12 | While the store is away, an erasure only withholds. Part of an object that is damaged everywhere waits for a person. A deleted meeting leaves its streams' ids and ends. | The first costs only time. The second could be erased only with sound that no order covers. The ids have no sound and no text. |
| WK17 | Up to two frames between a stop's floor and its ceiling are withheld, with no doubt. | No clock can tell whether they began before the mute, and nor could a person. Serving them might break the mute. |
| WK18 | A node erases its own sound only where the leader can place the moments. | Elsewhere it might erase unsaved sound of another time. The node drops all of it anyway, 10 s after a leader has caught up. |
| WK38 | A stream that every server has lost can pass for erased (X83). An outage's speech can be filed under an earlier meeting (O351). | The first needs all copies and summaries gone, so nothing is left to tell by. The second is withheld and in doubt, so nothing is lost or shown. Its third part was [KN15](KN15-a-close-as-the-clocks-go-back.md). |
| WK42 | An erased talker's voiceprint stays in the room until the close. | An erasure reaches only to its own moment, and they may speak on. It is by that voiceprint that an earlier stream of theirs, which is recognised only later, is put in doubt. |
