*Current.*

# Trying to break the wait for microphones

A tester who wrote none of [the quorum](absent-microphones.md) tried it for half an hour, on a busy machine. Real rooms had six microphones, and their judge looks for the played speech in the export.

| Tried | As | Result |
|---|---|---|
| The scripts of ND1, ND2, ND6, ND7 and RC1, asking for the room track | Real processes, once each | All passed. |
| A later meeting is saved while an earlier one waits | Real, twice, and once with the fix | [ND8](bugs/ND8-a-later-meeting-ended-the-wait.md), fixed. It was not run at ec6774fb, which has no such wait. |
| An outage across a close, a restart of the gateway and the next meeting | Real, once, and once with the fix | [ND9](bugs/ND9-a-successor-did-not-wait-in-the-next-meeting.md), fixed. It was not run at ec6774fb either. |
| Four nodes are switched off, or five cards unplugged, before the close | Real, once each in both versions | [ND10](bugs/ND10-microphones-that-are-collected-before-the-close.md), open. |
| Three of four phones leave before the close | Real | Saved 6 to 33 s after the close in 12 runs, and saved in both runs at ec6774fb. The first run was still `saving` after two minutes. Its source files were replaced while it ran, and no cause was found. |
| An outage with ec6774fb's nodes, or with its proxy and archive | Real, once each | Whole, with all the speech. |
| The same with ec6774fb's gateway | Real, once | ND1, as before. The export names the gap. |
| One to six microphones, with cuts, reboots, flat batteries, mutes and restarts | Virtual time, 62 seeds | All were saved. The room track had holes only where nodes had been off. |
| The whole wait of 42 minutes, for three of five microphones | Virtual time, once | Saved then, with a whole room track. |
| Short remarks among the one or two microphones that are left, as the wait ends or the others reboot | Virtual time, 9 runs; a wait that ended was cut to 20 s | All were in the export, but one only to 70%, where ec6774fb had all of it. That was not followed up. |

While a meeting waits for microphones, its export blames the gateway. Only the alarm names the cause.

Not tried: a standby's takeover during the wait, and rooms of 60.
