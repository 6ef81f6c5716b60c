*Current.*

# A server catalogues its corrections

Staff's corrections cannot be made again, and without them the words that they took out come back. Yet a store could lose them with no sign
([UP1](bugs/UP1-a-refilled-server-lacked-transcripts.md), [UP3](bugs/UP3-damage-passed-for-no-text.md), [TR5](bugs/TR5-an-empty-server-answered-for-texts.md)).
Sound has a catalogue in NATS for this. The question was what one should hold for an hour of text, which other movers rewrite, and erasures shrink.
Only the last option was built. The others were judged on paper.

| The catalogue has | Why not |
|---|---|
| The object's name or digest | In a shared store, another mover's newer object cannot be told from an old one. |
| A generation, or a count | Later lines raise it again, and hide the loss. An erasure lowers a count. |
| A stub of every text | It is exact, but about 40 kB an hour: some 4 GB in NATS for a year of 30 rooms. |
| **A stub of every correction, and a digest of the rest** | Chosen. |

A stub is a text without its body. A mover reports the stubs that its store does not cover, and a reader holds them against all the servers' texts. So one good copy
is enough, a write never has to be refused, and a deletion takes its stubs with it. Lines that nobody corrected are reported when they are lost, and then recognised again.

An object that was damaged before it was catalogued may have had anything. That server does not count until a good copy with the same digest is found, or both others answer for it.

Texts share the survey, the scrub, the findings and the rule of who is sure with sound. They do not share its catalogue's entries, which count segments by page.

**Limits.** The stubs of a lost correction are not copied to a new server. So if every copy is lost, and all three servers are then replaced in spite of `verify`, the loss is forgotten.
After a restore of everything from one backup, nothing knows of later corrections.
