# Only a seal destroys

Current. Whoever had a gateway's secrets could destroy its room's saved sound in ten ways ([KN7](bugs/KN7-a-gateways-secrets-destroy-its-room.md)), and a first attempt closed eight.
[The internals](../docs/internals/gateways-rights.md) give the rule that now holds: a gateway only adds, reads and withholds.

## Who removes a copy

| Option | Outcome |
|---|---|
| Permissions on one NATS account | Failed in the first attempt: the answer to a read goes to any subject, and so to the purge. |
| Only proxies remove | Not built. The gateway is the one that notices an old disk, a repeat or rot, so its scrubber would have had to move to the proxies. |
| All of a gateway's requests go through the mover | Not built. Saving would depend on a Python process beside each server. |
| **An account that imports what adds and reads, and a warden for the rest** | Chosen. Saving needs the mover only to make a room's streams. |

The first attempt gave the gateway another prefix for NATS's API. Subject mappings in its account do the same with no change in the client.
That attempt also exported all of `CONSUMER.>`, by which a thief could have listed a mover's consumers and taken messages out of its listings. Only three calls are exported now.
A push consumer that delivers to the purge was tried, and destroyed nothing with nats-server 2.15.1. The test keeps trying it.

Believing the warden's answer was a wrong guess. In story 740001 a gateway had a deletion before the servers did. Each warden kept the sound and said that it had done, and the gateway noted the disks as swept. The gateway now lists the page again.

## Which copy stands

| Option | Outcome |
|---|---|
| The copy with the fewest frames, as before | A thief's empty copy destroys the segment. |
| The copy that matches its name, with the label in the hash | Not built. An erased copy matches no name, so every segment at the edge of an erasure, and every old one, stays open. |
| Erased copies carry a seal | Not built. Old erased copies have none, and would pass for damage. |
| **A copy goes only if erasing explains it; any other is renamed** | Chosen. It needs no key and no new format. |

It costs two things. A mover now reads each segment from NATS again before it empties the file, where it used to believe the label.
And an erased copy no longer wins by itself: if every holder has lost an erasure, and one server still has the full copy, that copy comes back.

## Sound after a missed stop

The plan was to delete the gateway's erasing, and let a person settle every missed stop. That would have ended the promise that nothing from after a mute stays in the archive.
Also, the frame that straddles an ordinary mute can be removed by the same fact.

So the gateway's fact stays, as a request. The first attempt sealed it if it followed the stop's floor. But a floor is worked out from a gateway's reading of its clock, and is written again for each new reading, so a thief could put it first.
Now the proxy notes the furthest reading that it has ever had, as it gives the stop, and never again.
Taking only the latest reading was a wrong guess. A thief's reading that is a millisecond later takes the true one's place with an age of nothing, which puts the floor back by up to 15 s.

With this, two scripted stories with two proxies still ended with a doubt of one frame: a cut-off proxy's mute had been repeated at the other. A stop now also counts if a proxy's repeat of it has seen the order.

## Ages

A meeting expires by its close's age, which any holder can raise. The first attempt let a proxy's uptime bear that out, so a thief could have expired every meeting at a proxy that had run for longer than the retention.
Now it is the time for which that process has held the close, or the date. A sealed count that all proxies share was not built: a proxy with an empty folder would start it too low.

## Old facts

| Option | Outcome |
|---|---|
| Only a proxy seals its own file | Too little: a proxy's folder needs no backup, and `micmesh archive` must read an old archive with no proxy. |
| Seal whatever the archive has at a proxy's first start | A thief's facts would count as old at every proxy with a new folder. |
| **Each server seals its own facts while its gateways have no rights, and a proxy its own file** | Chosen. The mark is a file in the server's folder, which no gateway reaches. |

## What a thief could take back

A thief cannot make a seal, but could remove or replace what restrains one ([SB1](bugs/SB1-what-a-stolen-gateway-can-still-destroy.md)): a longer retention, a later order's place in a take, a person's verdict to keep.

| Where those facts are safe | Outcome |
|---|---|
| A gateway's orders go through the warden, which only merges | Not built. Each page of sound first widens an extent, so saving would depend on the mover. |
| The stores put them back before an expiry | Not built. A thief can overwrite again before the proxy reads, and a store has no copy of an open meeting, or of the last seconds. |
| **A third part of the document, under a subject that gateways do not import** | Chosen. It is listed, compared and refilled as the other two are. Only a document with such facts has it, and earlier versions do not see it. |

A thief's own retention takes the true one's slot in every ledger. A key holder that then wrote its guarded part would drop the true one, so it writes none until the retention is a sealed one again.

| Where the erasure of a pause ends | Outcome |
|---|---|
| Where the proxy noted the clocks as it gave the unmute | Not built. That place and the gateway's floor are both lower bounds, in no fixed order. Either a sliver stays in doubt, or a thief gets a margin. |
| Nowhere, once the meeting is saved | Not built. The other gateway of a split can return later with an honest request. |
| **At the first placement that the proxy saw, noted under its seal** | Chosen. An honest gateway erases no further than that, so nothing honest is refused. |

**False frames are still believed by a search.** A sealed digest for each page of segments would show which pages have changed, and a search could treat those as it treats lost sound. It was left, since that alone closes too little.
A false frame with a high seq makes the reader skip the true ones of later pages. A false copy can take a true segment's name, and an erased copy matches no hash. Links come from summaries, which lie outside the meeting's pages.
So the reader itself must leave out what is not on the list, and each honest late segment would then raise a doubt.

## Costs

- With no proxy on, nothing expires, and a missed stop's sound is only withheld. The room's retention is now always a proxy's work.
- If the dates are wrong and the proxy restarts, an expiry waits for that proxy's own count, or for a person.
- At the first start after the upgrade, and after a change of the token, a server takes no sound of a room until it has sealed that room's orders.
- A meeting with one mute has 29 facts and 1,551 bytes, where it had 16 and 883. Each program that has the archive's token spends 66 ms on its key.
- With imports, a server's reload leaves a moment in which nothing answers: in 30 reloads two busy clients had 3 failed looks, against none before. Such a call is now made again after 0.1 s.
