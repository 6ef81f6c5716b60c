*Current.*

# A front door that one client cannot block

**The problem.** 0.3 was tried as its users would, and then attacked. One datagram with no key killed every node's lobby thread,
and with it revocation. One attendee's pings made all rooms' audio 2 s late. A thousand sockets kept anyone from muting. Unsigned
parts of a roster kept a revocation from the nodes, while the page said "Muted". Each had a patch of a few lines that mended
that one case. This page is about the classes.

| Class | Lost | Chosen |
|---|---|---|
| A background job dies unseen | Catching more exceptions | `vital.py`: its death ends the process, which is restarted whole. |
| A parser raises what nobody expected | Adding `RecursionError` in three places | One tuple of errors, and a mutation fuzzer for each parser. At f312ac6 deep nesting also broke the client and the meetings' files. The fuzzer then found a `Host` header that gave status 500. |
| False parts crowd out a roster | Signing parts as they are sent: a node could not pass them on, so a gateway that had lost its roster could still be crowded. | A roster *is* its signed parts. |
| A client floods | One ping each half second: pongs and endless fragments never reach the application, so they pass. | A token bucket on the bytes, below the WebSocket. |
| Clients hoard sockets | A limit for each address: a hall behind one address is 1,000 honest readers. | Seats, which the client with the most gives up when they are full. |
| Attendees share the audio's loop | Passing accepted sockets to a second process: with TLS the request cannot be read before the handshake, which cannot be passed on. | A port of their own. A firewall can then keep guests from the staff's altogether. |
| "Muted" is the gateway's word | Naming the nodes that are still heard: one that is cut off is not heard. | Every node acknowledges. |

The options that lost were reasoned about, and not built. A reader's close code was sometimes 1006 in place of 4401: aiohttp does not
wait for the answer to a close while another task is reading, so the connection ended under a slow client's reply.

## The siege

`benchmarks/siege.py` runs a real room of 12 nodes and 3 talkers on one virtual machine of 8 cores, and times each frame through
the proxy. A siege is 1,100 readers, an attendee who floods both ports with some 2,000 connections a second, and over 300 false
datagrams a second in the lobby, all from the operator's own address. Spells of 45 s alternate, with about 2,100 frames in each.

| | Spells | Median delay, ms | 99th percentile, ms | Late |
|---|--:|--:|--:|--:|
| 3be4af8, calm | 4 | 130 to 150 | 149 to 208 | none |
| 3be4af8, siege | 4 | 138 to 149 | 189 to 210 | 0.38 to 0.67% |
| with no cycles, calm | 3 | 129 to 131 | 178 to 180 | none |
| **with no cycles, siege** | 3 | 137 to 139 | 185 to 199 | **none** |

In the last run all 1,100 readers got captions. Under siege, 20 mutes of 20 were confirmed by every node, in 0.13 s at most, and
every node had a revocation within 3 s. The access log grew to 23 kB.

The late frames came from the garbage collector. Each refused connection left a cycle of references, and every 7 s or so a full
collection of them stopped the proxy for 100 to 140 ms. We had first blamed a shortage of cores, and giving the nodes their own changed
nothing.

**The delay still rises**, so the rig now splits it where the gateway emits the frame. With spells of 40 s:

| Three spells each | Median, ms | 99th percentile, ms | Of the gateway to the client alone, at 99% | Late |
|---|--:|--:|--:|--:|
| Calm | 122 to 125 | 173 to 174 | 3 to 4 | none |
| Siege | 130 to 132 | 175 to 177 | 10 to 11 | none |

All 1,100 readers were served, and 20 mutes of 20 were confirmed by every node within 0.11 s. Two shorter spells of each attack alone
show where the rise comes from:

- **The lobby adds 6 ms to the median, before the gateway.** Every node checks the signature of 300 false parts a second, at
  0.12 ms each, and the rig's 12 nodes share four cores. A node with a core of its own should feel less, but none was tried.
  A budget of checks would let the same flood hold up a revocation, so there is none.
- **The attendees' flood and the staff port's each add 1 to 3 ms.** They run on the three cores of the gateway, the proxy and the
  timing client. Together they add 7 ms to the slowest hundredth of the hops from the gateway to the client.

## What is left

- A flood at the staff's port, from a network that can reach it, takes most of a core of the process that copies audio. Requests
  take turns, but TLS handshakes are only paced: their cost was not measured.
- A stranger with a valid key is listed among the waiting nodes, and **Approve all** would let it in.
- Each node verifies every part that claims a newer roster. A flood of those costs it processor time, as jamming would cost air.
