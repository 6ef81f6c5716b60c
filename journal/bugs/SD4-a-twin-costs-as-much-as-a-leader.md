# SD4: A twin that only mirrors costs 85% of a leader

State: fixed

Found by: a tester of speed, on real processes

**How it showed.** A twin took 0.148 cores beside a leader's 0.174. Thirty twins kept a machine of eight cores 87% busy before any led.

**Cause.** A twin was never steady, so each frame and ack woke it for a whole step. It also heard all that a leader does.

**Fix.** The radio does not wake a twin. While its leader is well it hears only the references' signals (`gateway/tuner.py`), and does its chores ten times a second. A beat puts its next look off.
It now takes 39 to 45% of a leader, where the same runs gave 80 to 88%. [twin-cost.md](../twin-cost.md) has each change's gain.

**Cost.** For a slot or two after a takeover, only the references' signals are at hand as fallbacks.

**Test.** `tests/gateway/test_twin_cost.py`.
