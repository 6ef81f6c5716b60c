*Current.*

# Which microphone is noisy

The old rule compared floors. A node was noisy if, in any band, its floor was 12 dB over the room's median and its speech was not as much louder. Noise reduction lowers a floor by 10 to 25 dB and leaves speech alone, so every ordinary microphone beside a majority of suppressors met that rule ([RI1](bugs/RI1-a-suppressor-condemned-its-neighbours.md)).

## What was measured

Eight lab rooms of 30 s. The figure is a node's speech over its own floor, in all bands together: the median over time of the fourth loudest half second in ten. The floor was here the sum of the bands' least levels, which is a little lower than the rule's.

| Nodes | dB |
|---|--:|
| With hum or hiss (`bad_mics`) | 1 to 10 |
| Ordinary, in a hall at an SNR of 16 dB | 10 to 19 |
| Ordinary, elsewhere | 11 to 31 |
| Suppressors | 26 to 47 |
| Any, in an empty room | 3 to 8 |

## The rule

A node is noisy if its speech is under 10 dB above its floor, and mended at 13 dB. The others can only excuse it: nobody hears speech, or its floor is like theirs, as that of a hall's far node is. Its speech level is remembered for four minutes, so that a pause condemns nobody.

| Share of the time set aside | Old | New |
|---|--:|--:|
| Two ordinary nodes among six suppressors | 91% each | 0% |
| Four ordinary among twelve suppressors, in a hall | 91% for three, 7% for one | 5% at most |
| Four among eight suppressors | 0% | 0% |
| Hum and hiss, in four rooms | 91 to 97% | 91 to 95% |
| Dead; clipping | 97%; 52 to 91% | the same |
| Two ordinary among six suppressors, with clatter and nobody speaking | 34% and 91% | 0% and 60% |

The last row is what is left: before anybody has spoken, a knock that only the suppressors hear well passes for speech. The node is taken back at the first speech that it hears.

In five real rooms of a day (seeds 881000 to 881004, one of each kind), the two rules were replayed on the same sketches. Neither ever set a node aside, so those rooms play as they did.

## What else was tried

- **Never set aside so many that under three are left.** It mends two microphones, but not six suppressors of eight, and it keeps a truly bad one. Not taken.
- **Judge the floor's height in all bands together.** In a reception the babble is the floor, and three of four bad nodes were then trusted for 40% of the time. The height is judged band by band, as before.
- **Let remembered speech stand for "somebody speaks".** What is left of suppressed noise flutters by over 16 dB in a band, so in a pause the rule for dead microphones then blamed the ordinary ones. Both rules now ask for speech in the last 10 s.

## The lab

`suppressors` and `floor_spread_db` are unset by default, and `micmesh day --mixed-microphones` draws them last, so no earlier room changes. The suppressor is plain spectral subtraction; a phone's learned one is not modelled. What the keys cost in gain was not measured.
