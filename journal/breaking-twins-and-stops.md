*Current.*

# What a tester did to the twin's verdict, the stop, and `separate`

The machine was crowded throughout, so lateness was not judged.

## Twins, on real processes

The room had eight nodes, two gateways and two proxies. Each fault struck the leader once or twice.

| Fault | The twin led after |
|---|---|
| Frozen; no power; no cable; no power, with one proxy or both | 0.15 to 0.35 s |
| No radio; heard by nobody; no radio, with three nodes lost or deaf to the twin | 0.5 to 1.2 s |
| Heard by the twin and by no node | 5 s, as in 0.5.0. The archive's lease kept the sound going. |
| No power, no radio, or heard by no node, while muted | 0.3, 1.2 and 4.5 s |
| Deaf | 5 s: [BT1](bugs/BT1-a-deaf-leader-heard-itself.md) |

A first run shared its cores with the rendering of rooms. It was starved, and most takeovers took 1 to 5 s or more. That was not compared with 0.5.0.

## Stops, on a real host

It was stopped when idle, 0.8 s after a mute, after a mute that its frozen gateway had missed, with a frozen node, and with every card unplugged. Each stop took at most 1.2 s.
No export had speech from after a mute, and the idle stop wrote no sound. A meeting with 20 s of silence raised no alarm, and nor did a muted one.

One stop on a full disk was repeated, since an export had once named frames as damaged after it. This one named none, and had all the speech. It named a gap for the time in which the host was off. That lead was later traced: [FD1](bugs/FD1-unsaved-frames-were-called-damaged.md).

## `separate`

Twenty-seven folders of up to two minutes were put in order by this version and by 0.5.0: many pauses, repeats and silences, two faulty recorders, noise gates, a muted channel, looped music, a buzz, a large room, and series of files with four channels.
That found [BT2](bugs/BT2-looped-music-was-taken-for-a-repeated-buffer.md), [BT3](bugs/BT3-one-late-input-doubled-a-recorders-microphones.md), and what is open of [CN3](bugs/CN3-a-recorder-made-time-up.md).

Two sound files were split into their channels without need. One had hard noise gates, and came out no worse. The other began with 80 s of looped music. Its median fell from 20.6 to 18.4 dB, and its right seconds rose from 32 to 36 of 36.

## Only read

`micmesh listen`, the source `others`, cut phrases, a WAV's tags, and the alarm `log_full`. No test raised `no_sound` with phones, or used a recording of hours.
