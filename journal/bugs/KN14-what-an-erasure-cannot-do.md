# KN14: Limits of erasing and muting that were listed as faults

State: open

Also: WK12, WK17, WK18, WK38, WK42

Found by: a reader of the journal and the documents

These are left. Where the last column gives no proof, a fix may exist, and none was written.

| Id | The limit | Test | Why it stays |
|---|---|---|---|
| KN14 | Erasing a talker takes others' speech of those moments, and misses speech that no stream of theirs has. | Not run | Every microphone has every voice, so no exact erasure exists. The preview says what would go, and `delete` takes everything. |
| KN14 | An erasure waits for a dead server, if another has restarted. [The promise checks](../promise-checks.md) met this in seeds 910002, 930001 and 950001, whose server stayed dead. | `tests/life/test_told_again.py`: it ends within 20 s once that server, or an empty one, is up. | No fix is possible. The restarted server may have an old disk, so the dead one may alone have frames that show more of the talker's speech. The two that answer look the same either way. To end would serve that speech in other streams, or destroy sound that no order covers. |
| WK12 | While the store is away, an erasure only withholds. | `tests/archive/test_store_mishaps.py` | No fix is possible: nothing reaches those bytes. |
| WK12 | Part of an object that is damaged everywhere waits for a person. | The same file; expected failure | What cannot be decrypted can go only whole, with sound that no order covers and that a person may yet repair. |
| WK12 | A deleted meeting leaves its streams' ids and ends. | Not run | They have no sound and no text. |
| WK17 | Up to two frames between a stop's floor and its ceiling are withheld, with no doubt. | `tests/orders/test_limits.py`; expected failure with a delay of 0.11 s, and none without | They cannot be served: a mute at the floor with a slow request, and one at the ceiling with a slow reply, give the same messages. A doubt at every such mute would ask a person what nobody can know. |
| WK18 | A node erases its own sound only where the leader can place the moments. | The same file; expected failure | Elsewhere it might erase unsaved sound of another time. The node drops all of it 10 s after a leader has caught up. |
| WK38 | An outage's speech can be filed under an earlier meeting (O351). | Not run | It is withheld and in doubt, so nothing is lost or shown. The third part was [KN15](KN15-a-close-as-the-clocks-go-back.md). |
| WK42 | An erased talker's voiceprint stays in the room until the close. | `tests/node/test_muting.py`; expected failure | By that voiceprint an earlier stream of theirs, which is recognised only later, is put in doubt. Forgetting it would serve that stream. |

An erasure also destroys only once saving has caught up. In another run of the promise check, seed 581003, that was why two did not end: 111 of 144 logged waits, and none for a silent server.
Since [ST6](ST6-an-erasure-waits-for-the-second-look.md), the other talkers' earlier speech is served meanwhile.

## Fixed: lost sound passed for erased (WK38)

A stream of which every server had lost every segment was called `deleted` if it would have fitted into any erasure of the 45 minutes before its takeover ([X83](X83-erased-frames-called-damaged.md)).
It is now dated by its `Voice` in the ledger, which has its start, or by its successor's first frame. A deleted meeting lists no streams, and its own count as deleted. With no such evidence the stream is `damaged`.
So an erased stream that no meeting lists, and of which no gap was kept, can be called damaged: that is the cautious answer.
`tests/archive/test_erased_before_a_takeover.py` has both sides.
