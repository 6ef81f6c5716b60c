*Current.* It follows [stalls.md](stalls.md).

# Chance failures in the tests of hosts and phones

## The problem

[stalls.md](stalls.md) and [changed-checks.md](changed-checks.md) left two failures untraced: a needless doubt at the end of a backlog, and a gap of about 2 s in the meeting of a host that was stopped.
Crowding whole tests showed little. With over ten runnable processes for each core they only ran out of time, mostly in an export, which gives way to everything. Looping one short step under stalls showed more.

## What was found

| Failure | Cause | How sure | Mended in |
|---|---|---|---|
| The last 1.8 s of a backlog are withheld | [PH5](bugs/PH5-a-syllable-put-a-backlogs-end-in-doubt.md): the close left only a syllable in the last segment | The same 1.8 s on virtual time | The product |
| A worker skips all its tests that need a network | Its probe for namespaces starts no process on its host. Linux began to remove that network, and raced the command that plugs its port in. The answer is cached. | 5 of 373 probes failed under stalls of 1 to 5 ms, and none of 300 after | `tests/field/hosts.py` |
| A stopped host does not wait | One answer of the proxy that took 5 s ended the wait for the saving ([NS5](bugs/NS5-a-host-that-is-stopped-just-after-a-close.md)) | By reading, and with a stand-in for the proxy | The product |
| None yet | Plain HTTP clients asked once, and processes could end between being listed and being read | By reading | The tests |

## The stopped host's gap

**It was not reproduced, so its cause is still not known.** A gap is rounded outward to whole seconds. So "about 2 s" may be any hole of 0.3 s or more: 11 lost frames were exported as exactly 2 s.

| Guess | How it was tried | Result |
|---|---|---|
| A node drops samples that it has held, and logs no slip | 300 simulated cards, with stalls of 0.1 to 0.9 s from their start on | Every hole of 0.3 s was logged |
| A slip is logged after the test has counted | 14 stalls of 0.9 s, up to 0.5 s before a close | The first node had logged it within 0.15 s each time. A hole counts only from 1.3 s before the close. |
| Nodes begin to listen over 1.3 s after the opening | 63 openings just after a close, under stalls | The first node took at most 0.3 s |
| A stall after the close loses sound, or the restart does | 7 stops and restarts, with stalls of 0.4 to 0.9 s from the close on | All were whole |
| The host stops before the meeting is saved | Two stops on very crowded cores, under stalls | Both took over 30 s, so the host probably gave up, and neither had a gap at its end. |

The last is the likeliest, since a stop that does not wait is known to leave a gap of 2 to 6 s. The test now prints what the host said as it stopped.

## What is left

- `phones/test_restarted_host.py` still settles a doubt within its backlog, since a stall can make a true one. That there is none without stalls is now tested on virtual time.
- In `phones/test_host.py`, a removed device's node was revoked 23, 27 and 80 s after the close, on crowded cores. The test waits for 150 s. The 80 s were not explained. By reading, a bridge may await a phone's sound for 120 s.
