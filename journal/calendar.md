*Current for streams and pages. Orders no longer go by dates: see [orders.md](orders.md).*

# One clock for a room

## The problem
In audit 820009 the machine's time stepped by 75 s. The gateways ignore such steps, and the proxy did not. It erased "whatever was saved since
the mute" by its own time, so muted sound stayed and 550 saved frames went. Any venue whose machines disagree would do the same. A standby
with another time was no better: its successors broke off at once, and an old tombstone could cover new sound.

## The choice
| Option | Why, or why not |
|---|---|
| Require NTP, and raise an alarm | An alarm does not bring back what was erased. |
| The proxy's clock rules, and gateways follow it | A gateway must lead with the proxy down, and cannot step its clock under open streams. |
| Name sound by stream and seq, not by time | An order is given while the gateway is away, when no seq is known. |
| **The room's first gateway sets the time. Successors and the proxy follow it** | Chosen. Room time carries it from one gateway to the next. |

The price is that a wrong date lasts until the gateways are restarted between meetings, and a date in the future lasts longer. `clocks_disagree` says so.
[docs/internals/time.md](../docs/internals/time.md#the-calendar) has the rules.

Audit 820009 was run again, once, with the machine's time stepped by +75 s, -150 s and +75 s while the faults struck. It had no breach
of mute, erasure or saving. `tests/gateway/test_calendar.py` and `tests/proxy/test_meetings.py` skew and step each clock in turn.

## Wrong guesses
- *No meeting starts in the future, so its start bounds a new gateway's clock.* The lab opens its meetings before its gateways boot, and the
  first gateway set itself 2.7 s ahead. Only a mute bounds it now.
