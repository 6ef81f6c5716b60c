*Current, but for leaving a talker out, which [erasure.md](erasure.md) replaces, and for who holds the orders, which [orders.md](orders.md) does.*

# Meetings, mute and access

Version 0.2 recorded whenever it had power, and one token opened every room's history and raw microphones. The designs
that lost here were argued against, and only the first version of mute was built, so this page has few figures.

## Who says that a room may listen

Three needs pull apart. A mute must hold whatever restarts. A room must go on for 30 minutes with its gateway dead. And a
node that is carried off must stop.

| Where the state lives | Why not, or why |
|---|---|
| In the archive | Mute would wait for two servers, and a gateway must start without them. |
| Gossiped among the nodes | One stolen node could unmute the rest. |
| On each node's disk | An old disk would bring back an old meeting. |
| **In the proxy's folder, repeated by the gateway, held by each node under a lease** | Only a person changes it, and every way of losing it ends in not listening. |

The price is that a node which reboots while the gateway is dead stays deaf until it is back. The lab's nodes listen from
boot instead, so that its fault runs measure what they did before. The tests of mute use the product's setting.

Our first gateway repeated its state every 2 s even when it had been told none. Two fault tests then failed, apparently
because the extra datagram changed the radio's random draws. Now such a gateway says nothing, and any message from a gateway
renews a lease. We did not look into why those two tests are so sensitive.

## What mute does to the streams

Zeros in place of samples would keep every stream open, but they look like a dead microphone to the tracker and like no
noise at all to the codec. So nodes drop the samples, and the gateway ends the streams, as it does at the end of a run.

At first the nodes also forgot the talkers at each mute (a80fa4f). In a real run, three talkers became six after one mute, and
the audit found that a talker who had been left out was simply published again. Now tracks last through a mute, and are forgotten
only with the meeting (b990940). That showed a second hole: a new gateway published for a moment before the proxy had
told it anything. Nodes now hand the state back during a takeover, under a MAC that only gateways can make.

Names still wait for the voice. In one real run of 14 nodes, with a mute of 14 s, the left-out talker stayed out, and the other
two were linked to their earlier streams 9 s and 34 s after the unmute. Linking by track would be instant, and is the
next thing to try. While muted, the room's airtime was 0.11 Mbps.

## How mute is tested

A search for a marked phrase proves little, because coding or encryption could hide it. `tests/node/test_muting.py` plays
the same room twice on virtual time, with and without a loud sweep during the mute, and kills the gateway and a node meanwhile.
Every datagram, every disk write and every event must be the same, byte for byte. The same sweep before the mute must change them.

## Leaving a talker out

Erasing their stream every few seconds would store it first. Publishing silence would need a special kind of frame in
playout, replication and the checker. Instead the gateway ends the stream and never follows it again. The mesh goes on
tracking that talker, which is what lets the other streams cancel the voice.

## Tokens

The proxy alone checks tokens, and writes a new request head for the gateway. A gateway holds only a secret derived for its
room, so a stolen one can mint nothing. For the archive we first meant to use NATS subject permissions, but whoever may
create a stream may also make it mirror another. One account for each room closes that, at the price of a list of rooms.

A limit on guesses that also refused good tokens would let one phone lock out a hall behind one address. So signed tokens
always pass, and only the secret itself is held up. The audit found that an issue time in whole seconds let a
token hear up to a second from before it.
