*Current.*

# How long each feature takes

## The problem
Parts had been timed alone, but not as a user meets them: through a real `micmesh host`, in a room with a past.
`benchmarks/features` does that, and [the reference](../docs/reference/timings.md) has its table. The large room has 24 microphones, 1,000 past meetings and meetings of an hour.

## Clips
A clip was the worst of the things that a person does again and again. Each was a new process, which spent 0.6 s on imports and then read all of the room's orders from the archive.

| Design | A clip in the large room |
|---|---|
| A process for each clip | 1.15 to 1.39 s in six tries, and 4.0 to 4.6 in three while the cores were busy |
| **The process waits ten minutes for the next** | 1.8 s for the first, and then 0.24 to 0.34 in eight tries |
| Cut it in the proxy, which has the orders | Not built: decoding there could delay a mute. |
| Give the process only that meeting's orders | Not built: it would be a second rule for what is served. |

The waiting process asks the archive for new orders before each clip. One whose clip is given up is killed, so that no answer can go to the wrong caller.

## Found, and not mended
- **Erasing a talker from an hour in NATS takes 85 s** to leave the disks: about 20 s of search, and then the sweep. On two starved cores it was stopped after 190 s. Each mover fetches and stores one segment at a time, and used a tenth of a core.
  Several at once should be faster. Nobody can read the sound meanwhile.
- **A command spends 0.4 s on imports**, of which aiohttp is about 40%, numpy 17% and asyncio 13%. Only a second HTTP client would save much. On busy cores a mute by the command took up to 4.3 s.
- **`host` takes 17 to 21 s to hear 24 nodes** on three cores. Each of its 30 processes spends 0.4 to 0.8 s of a core on imports. Forking the nodes from one process, as the lab does, was not tried.
- **`micmesh separate` imports for 1.4 s**, of which `scipy.signal` is 0.6.

## A false alarm
The first exports of an hour said that frames were damaged. The benchmark had numbered anew some frames that its recording held twice, so that a stream's time ran backwards across the end of a page. With each played once, the exports are whole.
