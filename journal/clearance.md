*Current.*

# One check for each byte, and a stop that waits for nothing

[docs/internals/proxies.md](../docs/internals/proxies.md#what-may-leave) has the rules.

## The problem

Testers found five leaks at a proxy ([AX2](bugs/AX2-a-cut-off-proxy-showed-the-next-meeting.md), [AX3](bugs/AX3-a-cut-off-proxy-went-on-with-an-export.md),
[AX5](bugs/AX5-an-audio-token-read-the-last-meeting.md), [AX8](bugs/AX8-names-from-the-private-part.md), [PA4](bugs/PA4-a-revoked-colleague-kept-the-code.md)).
A revocation is confirmed after 3 s, since by then every proxy has heard of it or has stopped serving. Only live sound did stop.
Two more showed that a stop depended on things that have nothing to do with it: the proxy's disk ([LT1](bugs/LT1-a-mute-waited-for-the-disk.md)), and its sender's patience ([DN4](bugs/DN4-a-hang-up-cancelled-a-stop.md)).

The options were weighed by reading. None was measured against another.

## A reader of a proxy that is unsure

| Option | |
|---|---|
| Hide the words from then on, and send the rest | It mends captions alone, and every hidden span resets all readers. |
| Close the reader | A stall of 3 s would send up to 6,000 attendees to reconnect at once, and end every download. |
| **Send nothing, and go on when sure** | Chosen. The copier did so already. A short stall costs a snapshot, and in a long cut the pages leave by their own rule. |

An answer that is ready is checked again, but never waits: it was made of old knowledge, and the news that ends the wait may be an erasure.

Clearance alone leaves the first 3 s of a cut, since a close and an opening are confirmed at once. So a caption must also be of one of its meeting's takes. A token for one meeting, for the recogniser, would have needed older proxies to honour it.

## A code after a revocation

| Option | |
|---|---|
| The dialog offers a new code | The leak stays by default, and for the command. |
| A code for each token | Only those who scanned that colleague's would be shut out. But an older proxy knows none of them, and a desk and its screen would show different codes. |
| **Replace a code that the token was shown** | Chosen. It follows from notes, so it also holds if the showing and the revocation cross. |

## When a stop arrived

The kernel can say when a socket last received data, which would also date a stop that waited in a paused proxy. It was not used. A mute that has waited ten minutes would take ten minutes of a meeting whose page said that it was listening.

## The access log

Its lines were on the disk before the answer began, and a deletion's draft before the deletion. A thread alone gives up both. So an answer and a change wait for the thread, but not once it is a second behind. A stop and an unmute never wait before they act.
