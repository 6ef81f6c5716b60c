*Current, but [attendees now have a process of their own](hostile-clients.md). Commit f312ac6 has its script in `benchmarks/`.*

# Captions for a hall, and outputs for a desk

The proxy copies every live frame, so whatever else it does can make a frame late. The aim was that 500 readers and all
the outputs change none of a room's figures.

## The choices

- **Recognition, encoding and exports run in child processes**, at low priority, as ordinary clients. They also follow a
  standby gateway for free. At first they outlived a proxy that was killed; they now die with it.
- **One message for all readers, twice a second.** Sending every draft whole grows with the number of talkers, and
  WebSocket compression would cost a compressor for each reader. Drafts go as edits, within a budget of bytes, and finished
  lines always go. One task writes to all readers, and lets the live frames through after every eight.
- **The transcript is made at export, from the saved audio.** Keeping the live captions would have been quicker, but would
  run a recogniser in every room all day, and leave a second copy of the words to erase. An export of a minute took 3 s.
- **The outputs follow the room's clock**, so that nothing is resampled. They play each frame 300 ms after its capture.
- **The proxy numbers the channels**, not the encoder, so that the pages, Ogg, WebRTC and RTP agree, also after a restart.
- **RTP is a command at the desk**, not a request to the proxy, so no token can make the proxy send UDP to an address of its
  holder's choice. For the same reason WHEP ignores the client's ICE candidates.

The rivals were not built.

## Measured

`python -m benchmarks.audience` at 4eb07d7: `lively` (60 nodes, LibriSpeech) as real processes, on two 8-core AMD EPYC
virtual machines, six runs each way, alternately. Attached were 500 readers, the technician's page, three Ogg listeners, one
WebRTC listener and eight channels of RTP. All were Python clients on the same machine, without TLS.

| Mean, and range | Bare | Attached |
|---|---|---|
| Gain, dB | 10.9 (10.2 to 12.5) | 10.9 (10.3 to 11.8) |
| Delay p50, ms | 157.4 (156.6 to 158.1) | 158.2 (157.3 to 158.7) |
| Delay p99, ms | 217 (215 to 220) | 217 (212 to 221) |
| Late, % | 0.16 (0.04 to 0.28) | 0.16 (0.06 to 0.29) |
| Degraded, % | 0.71 (0.53 to 0.86) | 0.63 (0.44 to 0.79) |
| Emission to receipt, p99, ms | 1.0 (0.8 to 1.4) | 1.4 (1.1 to 1.7) |
| Broken promises | one frame over 1 dB worse | none |

So an audience costs under a millisecond. Every frame was saved, and every reader had the same number of lines.

| | |
|---|---|
| A reader, counting 158 bytes of headers a message | 4.7 to 4.9 kbps |
| Cores: the proxy; the recogniser; four encoders; RTP | 0.05; 0.37 to 0.46; 0.12; 0.07 |

A test holds a reader under 10 kbps with eight talkers whose drafts never settle. Only drafts are held back, so far more
speech than that would exceed it.

axe 4.14 found one fault in the captions page that the tests' older axe does not know: the size buttons' spoken names lacked
their written ones. No screen reader and no real phone has been tried.
