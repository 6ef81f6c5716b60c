# H101: Recordings that started at different times gained a decibel less in `separate`

State: fixed

Found by: timing [`separate`](../separate-speed.md#quality).

**How it showed.** Eight rooms whose recordings start up to 2 s apart gained 11.04 dB, against 11.79 at 419c8d74.

**Cause.** After the rehearsal the sound starts over, and for two seconds most devices are away. Each talker then gets a far reference, and the filter goes on learning with it, from two or three microphones.
That undid part of the rehearsal. The devices also stayed out of their groups until the next routine regrouping, up to 6 s after they had started.

**Fix.** Those first seconds are played as before, so no words are lost. Then the filter and the groups go back to what the rehearsal left. A device that comes back, at any time, is grouped at once.

| Gain in dB, rooms 4430 to 4433 | Each | Mean |
|---|---|--:|
| Before | 13.1, 6.9, 12.5, 10.0 | 10.6 |
| Only grouping at once | 14.1, 7.5, 12.6, 10.1 | 11.1 |
| Groups that keep absent devices, so that a talker may have no microphone | 14.2, 8.1, 14.1, 11.3 | 11.9 |
| No device is ever taken to be away, as at 419c8d74 | 14.2, 8.8, 13.3, 11.1 | 11.8 |
| **Grouping at once, and going back** | 14.1, 8.8, 14.1, 11.3 | **12.1** |

All eight rooms now gain 12.06 dB, by `benchmarks/separate.py --apart --rate-hz 48000 --first-seed 4430`. The fix was chosen on the first four.

**Test.** `tests/offline/test_library.py::test_the_filter_keeps_nothing_of_the_seconds_in_which_the_devices_were_started` and `::test_a_device_that_comes_back_is_in_a_group_at_once`.

**Cost.** One more copy of the filter, for those seconds. A filter still learns from a stretch in the middle in which most devices are away.
