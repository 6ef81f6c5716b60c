# Breaking the two-tier archive

The store and the second proxy were read for holes, independently of their writing, and the archive was then given what staff and failing machines give it.
No trial lost sound that any server still had, and no reader got erased sound. The weak side was erasure: in five ways, sound stayed in a store's files.
The seeded races had missed them, since in those a full store heals by itself, no object is damaged, and every server runs one version.

## What broke

These are fixed. Each test failed before its fix.

| Bug | | Shown with |
|---|---|---|
| [Q400](bugs/Q400-an-old-program-erased-nats-alone.md) | An older program erased NATS alone, and the store kept the sound | Real servers, and in memory |
| [Q401](bugs/Q401-a-full-store-could-not-be-freed.md) | A full store could not be freed by deleting | The real mover, over stores in memory |
| [Q402](bugs/Q402-no-erasure-once-the-store-is-full.md) | Once a folder had filled its disk, no short erasure could finish | Real servers on a small tmpfs |
| [Q403](bugs/Q403-a-damaged-object-kept-erased-sound.md) | A damaged object kept erased sound, though both other servers could replace it | In memory; the I/O error is injected |
| [Q404](bugs/Q404-a-restored-object-stayed-hidden.md) | An object that was put back from a backup still read as damaged | In memory |
| [Q405](bugs/Q405-sound-in-a-forgotten-folder.md) | Sound could be left in a folder that no erasure reaches | Real folders; the mount is faked |
| [Q406](bugs/Q406-a-mistyped-line-removed-a-room.md) | A mistyped line of the rooms file removed its room | The parser |
| [Q407](bugs/Q407-a-second-proxy-that-was-never-reached.md) | A mistyped list of proxies worked until the first one failed | The parser |
| [Q408](bugs/Q408-lost-sound-was-outside-the-archive.md) | The oldest sound, once lost, was said to be outside the archive | Real servers |

## What held

Each trial ran once, with three real `archive-server` processes and about 20 minutes of back-dated noise (`tests/archive/tiered.py`).
Traces were sought by decrypting the objects, and by searching NATS's files for the bytes of a sample of the erased segments.

| Trial | Outcome |
|---|---|
| Five deletions in a shared SeaweedFS bucket. One or all servers were killed 1 to 2.5 s into each, and once the bucket was frozen too. Late frames followed. | Three commands failed, and said so. After a repeat there was no trace, and all 1,030 other frames verified. |
| 14 short deletions in a folder that all three share | All exited with 0, and so did `verify`. |
| `delete --all`, and then one store restored from a backup | Nothing was read, and the objects had no sound 20 s later. |
| `retain --yes`, with another take dated in 1970 | No sound was left in either tier. |
| A new token, with one server wiped along with its keys | All was read. `scrub` refilled it, and a deletion worked. |
| Every store loses a stream's last object, or all its objects | An export that reaches sound frames exits with 1, and names exactly the lost ones. |
| A disk with no byte free, and a deletion of 260 s (after Q401's fix, and before Q402's) | It freed 51 MB, and the rest waited for room. Nothing else was lost. |
| An archive written by b0bde145, with a deletion, and then upgraded (after Q400's fix) | The deletion stood, and 1,180 frames verified. `delete` of b0bde145 and of 419c8d74 refused it. |

The story of `tests/proxy/losing_a_proxy.py` was also played with a real room, striking only the copiers of both proxies at once.

| Both copiers are | Outcome |
|---|---|
| Killed | 12 clients went on within 0.5 s, with no gap. A later mute and an earlier revocation held at both proxies. |
| Frozen | The same, within 5.0 s. |

`archive export --clear` of each run's folder was whole, and differed from the plain export.

## Wrong guesses

- That an old program could meet coded frames, and drop their bytes as it rewrote a segment. A gateway sets format 4 before it writes.
- That a sweep, which removes other movers' drafts in a shared folder, would fail deletions. None of 14 failed, since a sweep tries twice.
- That a first deletion with an `Idempotency-Key` could be answered as a repeat. Only a meeting that is already deleted is.
- `delete --stream` took only 77 of 1,200 frames. That is 1,200 times 64 ms: a stream's span follows from its count, and the trial's frames were 1 s apart.
- The copiers' story first failed, since it asked the other proxy at once about a mute. That proxy knew after 0.2 and 0.7 s, within the stated 1.5 s.

## What is left

- A bucket that is left for another store is not checked for objects ([Q409](bugs/Q409-sound-in-a-forgotten-bucket.md), open). A wiped server forgets its store, unless its command still gives `--store`.
- `archive delete` refuses a span of which every frame is lost, so it orders nothing for a backup that is restored later.
- Only read, with no hole found: the coded and the clear frames under erasure, revoking a live listener, repeated orders, and `host --second-proxy`.
- Not tried: upgrading format 2, a real power cut, and a server whose own clock is wrong.
