*Current.*

# Sound cards, and a room that needs no network

No real card, switch or radio was used. The cards are simulated beneath the real PortAudio 19.6 and alsa-lib 1.2.8
(`tests/field/simulated_cards`), and the networks are namespaces. Each figure is of one run on two busy cores.

## The problem
The tests replaced the module `sounddevice` with pipes at 16 kHz that held 2 s. That hid four faults, which showed as soon
as the real library ran on a card with only 48 kHz.

| | Before | Now | What does it |
|---|---|---|---|
| `micmesh node` on such a card | Exit 2, "Invalid sample rate" | Runs | The card's own rate |
| 9 and 12 kHz under `micmesh host` | Folded to 7 and 4 kHz, at 0.0 dB | Under one bit | Our resampler, in place of ALSA's |
| Ten stalls of 60 ms in 12 s | 10 slips, 9.9% of the sound lost | 0 slips, 0.0% | A buffer of 512 ms, in place of 48 |
| Nodes that start in sixes, and miss their card | 3 of 48 | 0 of 48 | A lock around PortAudio's start |

## The rate
- **Naming `libasound2-plugins`** also stops the folding, but leaves the result to what happens to be installed.
- **The library's polyphase resampler** was there, and gives each sample as soon as it can, which the sample clock needs. Its
  filter is 6 dB down at 8 kHz, so some sound above that would fold. For cards it is twice as long and ends at 8 kHz: flat to
  7.2 kHz, for 3 ms of delay. It takes 1.6% of a core at 48 kHz, 1.9% at 44.1 and 2.5% at 96.
- PortAudio says that every rate is supported on `plughw`. So the rate is read from `hw`, and the card is then opened as `plughw`
  at that rate. ALSA still converts formats that PortAudio lacks, such as 24 bits in 32, and averages a card that has no mono.

## The buffer
`latency=0.5` alone makes periods of 128 ms, which every frame would wait for. `PaAlsa_SetNumPeriods(64)` keeps them at 8.
But a card that has fewer periods gets longer ones, so the latency that PortAudio reports is checked, and the count is halved until
it is as asked. The first version did only that. A card whose shortest period is over 8 ms would then have got the
shallowest buffer, so that period is now found first.

## Unplugging
The guess was that a read fails once the card is gone, as the stand-in's did. It never returns. PortAudio tries to restart the card in a
tight loop, and wrote **314 MB** to standard error in the 5 s before the node gave up. The node then hung or crashed, as
`sounddevice` closed the stream at exit. Now the stream is not closed, and C libraries get no standard error: the log has 275 bytes.
For the same reason the host lists cards in a child process. It did so in a thread at first, where a crash would end the room.

## Which card is which
ALSA's numbers follow the order of discovery, and cheap microphones share a serial number. So a card is known by its controller and
its chain of USB ports, from sysfs. With that rule alone, a microphone that is moved to another socket would leave a node that is
missed for ever, and no mute would be confirmed. So a card at a new place takes over the node of one that is gone.

## One machine's stations
Linux makes the local copy of a multicast datagram only if it can route and queue the original.

| Heard by a station on the same machine | Before | With a second copy over loopback |
|---|---|---|
| The uplink slows to 500 kbit/s | 34% | 100% |
| The machine loses its address | 0% | 100% |

A whole `micmesh host` that lost its address in a meeting gave no frame in 12 s. It now gives 564, as in the 12 s before, and none is degraded.

- **Loopback alone, until another machine's node is approved** was the first plan, and was not built. Every station would restart at that approval,
  and from then on the fault would be back.
- **Sending out only while another machine is heard** was not built either: a mute must get out when only the way back is cut.
- So each datagram goes both ways. The host also holds the outward copy back for as long as its rosters name only its own stations, or 2 Mbit/s of multicast would
  go to a laptop's Wi-Fi for nothing. It tells its stations by closing a pipe, which needs no disk and no restart.

## IGMP
Joining a group again sends no report. Leaving and joining would lose datagrams, and sends none either while another socket of the machine has the
group. Acting as the querier would take over a job on somebody else's network. So stations write their own reports, which needs a
raw socket. A Linux bridge that came up after the joins learned all of a station's 150 groups from them.

## Keys under systemd
`LoadCredential=` lets a dynamic user read a key of root's, but copies it only at the start, so a renewal would still need a
restart. The units copy the files as root instead, at the start and at a reload, and the servers read them again when they change.
The units have passed only `systemd-analyze verify`, and their commands have run by themselves.
