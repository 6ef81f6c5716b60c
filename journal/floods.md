# Floods

`python -m benchmarks.floods` runs a real room of 12 nodes and 3 talkers on loopback, and floods it. In each spell of 12 s one client
times every frame through the proxy, and then mutes the room ten times. A mute counts when every node has confirmed it.

| Flood | What it sends |
|---|---|
| Idle connections | Some 1,300 a second to the gateway, of which it holds the newest 10,000 |
| Deep paths | Some 1,700 requests a second to the gateway, each with a path of 16,000 parts |
| Chunked bodies, whole bodies, TLS greetings | Volleys of 480 to the proxy, which all go on at once |
| Sending WHEP offer | Video to the encoder, whatever the answer says |

Each cell has the frames' delay at the 99th percentile, and the slowest mute. Each column is one run, on seven cores of a busy machine.
The floods share one core, so each is weaker when all run together.

| Spell | No TLS | TLS | TLS, from 200 addresses | TLS, from the operator's address |
|---|---|---|---|---|
| calm | 174 ms, 0.10 s | 175 ms, 0.11 s | 173 ms, 0.07 s | 179 ms, 0.11 s |
| idle connections | 176 ms, 0.06 s | 175 ms, 0.11 s | 179 ms, 0.12 s | 179 ms, 0.11 s |
| deep paths | 174 ms, 0.11 s | 174 ms, 0.07 s | 175 ms, 0.08 s | 176 ms, 0.11 s |
| chunked bodies | 177 ms, 0.10 s | 175 ms, 0.12 s | 178 ms, 0.13 s | 176 ms, 0.07 s |
| whole bodies | 175 ms, 0.11 s | 170 ms, 0.11 s | 178 ms, 0.16 s | 176 ms, 0.12 s |
| sending WHEP offer | 175 ms, 0.10 s | 173 ms, 0.11 s | 177 ms, 0.12 s | 173 ms, 0.12 s |
| TLS greetings | – | 142 ms, 0.17 s | 183 ms, 1.63 s | 173 ms, 1.57 s |
| all | 171 ms, 0.16 s | 174 ms, 0.13 s | 169 ms, 1.40 s | 177 ms, 1.45 s |

**None of the 16,054 frames was late.** The encoder took 99 to 101 MB in every spell.

- **From one address that is not the operator's, every mute took under 0.2 s.**
- **From 200 addresses, TLS greetings made mutes take up to 1.6 s.** Addresses that have never been admitted now share one turn. That came
  after these runs, and a test shows it by counting, but the benchmark was not run again. An operator whose address is new to the proxy still waits.
- **From the operator's own address they still take up to 1.6 s** ([S2](bugs/S2-a-flood-from-the-operators-address.md)).

A cap of 32 handshakes at once was tried first. A volley then held the proxy's loop for 60 to 100 ms, and 2 to 4% of frames were late.
With a turn for each step of a handshake, the longest stall is under 20 ms.
