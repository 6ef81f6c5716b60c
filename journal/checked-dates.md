*Current.*

# What checks a new leader's date after a power cut

## The problem

A standby with no clock battery, rebooted nodes and an archive that is slow to start leave a gateway with nothing to hold its date against ([SA3](bugs/SA3-new-speech-was-dated-over-old.md)).

## The options

| Option | For | Against |
|---|---|---|
| Wait for the archive | It is simple and exact. | Rebooted nodes do not listen until a gateway leads, so the wait loses speech, and not only time. |
| Nodes and standbys write the date to disk | It needs no other machine. | Every node would sync a file every few seconds, for ever. |
| Take the proxy's date | It is usually true. | One proxy that is a year ahead would move the calendar, which can never go back. |
| Read the orders | A leader already notes its clock there every 15 s, and every holder has that on disk. Nodes listen only after a proxy has sent them. | The reading can be 15 s old. |

Only the last was built. The proxy's date then chooses within what the orders make likely: up to the reading and its age, or 18 s past the reading while the archive is silent.
With a right proxy that lived through the cut, a gateway that booted 12 s, 65 s or an hour behind came within 0.1 s of the truth. A proxy that was a year ahead moved the room by under 18 s.

On real processes, a proxy that had lost power too had counted none of the outage, and the dates came out 1.7 s early. A longer outage would have been worse. So a gateway whose clock is surely wrong now follows the proxy for up to an hour more.

A wrong guess was to use the reading's age as a floor by itself. A room that had got ahead would then stay ahead for as long as any proxy runs, and switching its gateways off would no longer mend it.
