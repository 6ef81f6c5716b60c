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
- From 200 addresses or from the operator's own, TLS greetings made mutes take up to 1.6 s. The order of turns has changed since.

A cap of 32 handshakes at once was tried first. A volley then held the proxy's loop for 60 to 100 ms, and 2 to 4% of frames were late.
With a turn for each step of a handshake, the longest stall is under 20 ms.

## With the present order of turns

Addresses that have never been admitted share one turn, and a queue serves its newest and its oldest connection by turns. These runs had five nodes and
spells of 8 s, on three cores that the floods and other work shared. Steady greetings keep 480 waiting, and send another for each answer.

| Spell, with TLS | From 200 addresses | From the operator's address | The same, with the earlier order |
|---|---|---|---|
| calm | 236 ms, 0.15 s | 199 ms, 0.15 s | 234 ms, 0.17 s |
| the five other floods, at worst | 238 ms, 0.21 s | not run | not run |
| TLS greetings | 204 ms, 0.14 s | 207 ms, 0.22 s | 204 ms, 1.54 s |
| steady greetings | 190 ms, 0.14 s | 208 ms, **4.3 s** | 244 ms, **most fail** |
| both kinds of greeting | not run | 233 ms, **most fail** | 242 ms, **most fail** |
| all | 220 ms, 0.70 s | not run | not run |

No frame was late, but for 2 of 366 with the earlier order. **From other addresses than the operator's, every mute took under 1 s.**
A flood from the operator's own that never pauses still delays or blocks a mute ([S2](bugs/S2-a-flood-from-the-operators-address.md)).

## With a held line

At dabeba7, with TLS, five nodes and spells of 8 s. Nodes, servers and floods shared three cores of a machine whose load was about 75. Each column is one run.
Each cell has the frames' delay at the 99th percentile, one mute over [a line that was held](../docs/reference/http-api.md#meetings), and the slowest of ten over new connections.

| Spell | From 200 addresses | From the operator's address |
|---|---|---|
| calm | 227 ms, 0.06 s, 0.18 s | 228 ms, 0.10 s, 0.16 s |
| idle connections | **294 ms**, 0.08 s, 0.20 s | 198 ms, 0.12 s, 0.31 s |
| deep paths | 199 ms, 0.06 s, 0.20 s | 184 ms, 0.14 s, 0.35 s |
| chunked bodies | 233 ms, 0.12 s, 0.16 s | 203 ms, 0.12 s, 0.26 s |
| whole bodies | 192 ms, 0.09 s, 0.19 s | 241 ms, 0.08 s, 0.17 s |
| sending WHEP offer | 243 ms, 0.13 s, 0.12 s | 208 ms, 0.21 s, 0.28 s |
| TLS greetings | 241 ms, 0.08 s, 0.23 s | 207 ms, 0.11 s, 0.15 s |
| steady greetings | 232 ms, 0.32 s, 0.32 s | **279 ms**, 0.16 s, **3.0 s** |
| all | 248 ms, 0.16 s, 0.87 s | 217 ms, 0.10 s, **most fail** |

**Every mute over a held line took at most 0.32 s.** Both runs exited with 1. Of 6,083 frames 26 were late: 7 under idle connections and 3 under all floods from 200 addresses, and
15 under steady greetings and 1 under whole bodies from the operator's. The floods took their time from the nodes' own cores, which may be why. That was not traced, and no run had the seven cores that the benchmark wants.

At 8611b4c the benchmark had its seven cores, with TLS, spells of 20 s and floods from one other address. **No frame of 8,089 was late**, and the 99th percentile was at most 191 ms.
The slowest mute took 0.12 s over a held line, and 0.50 s over a new connection, under all floods at once. That is one run. The floods from the operator's own address were not run again.
