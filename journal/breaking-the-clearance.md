*Current.*

# Trying to break the fixes of access and stops

A tester who wrote none of [those fixes](clearance.md) read them, and ran real programs, each with its own network: 6 nodes, 3 archive servers, a gateway and 2 proxies, with no TLS.

| What was tried | Result |
|---|---|
| A stop of `current` that is given up, and delivered after the next opening | [BA1](bugs/BA1-a-given-up-close-ended-the-next-meeting.md), mended, and [BA2](bugs/BA2-a-given-up-stop-reaches-the-next-meeting.md). A close at a paused proxy was refused already. |
| Six kinds of read with tokens, and four caption feeds: in a healthy venue, with one or all servers paused, with the gateway paused or dead, and with both a server and the gateway away | About 3,200 reads, and none was refused for clearance. No feed was reset, or silent for over 2.2 s. |
| Old and new readers after a close: plain, missed by the gateway, at a proxy that is cut off, and followed at once by a private meeting, a change to public or a deletion | No word from after the close, and none of the closed meeting for a newcomer. The screen and the old code got none of the private meeting. |
| A close in mid-sentence, also with the gateway 0.6 s late | A final line in 8 of 8. Version 0.5.0 left a draft in all 8. |
| Revoking a token that was shown the code, had made it, or had made such a token; at both proxies at once; with one paused or restarted | The old code ended, and both proxies had the same new one. A code that the token had not been shown stayed. |
| 420 mutes that hang up: with wrong tokens, cut or chunked bodies, `Expect`, upgrades and resets | The proxy had 31 files open before and 33 after. The token still worked, and no traceback was logged. |
| A guest's ways to the room track: each form of the export's query, and the track's id as a talker | Only a link that was made with it gets it. |

**Only read:** TN1, AX3, AX5, AX8, AX10, AX11, LT1, DN2, DN3 and PA13. DN8 was not looked at. Nor were TLS, many rooms, or a venue of two versions.

**A lead, by reading.** A search's hit loses its `lines` if that room's clearance lapses while the answer is made, since `sight.py` then keeps only what a mute needs.
