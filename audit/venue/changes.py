"""A change that was answered holds at both proxies, until a later one replaces it. A repeat of it does nothing."""

from collections import defaultdict
from collections.abc import Iterator

from audit.record import Breach, Json
from audit.venue.evidence import Evidence

_SPREADS_S = 3  # the documents say "about 1.5 s"
_JUST_BACK_S = 8  # which includes a proxy's start


def check_changes(evidence: Evidence) -> Iterator[Breach]:
    """A write that got no good answer may take effect at any time, or never."""
    writes = defaultdict[str, list[Json]](list)
    for write in evidence.of("staff", "write"):
        writes[write["key"]].append(write)
    faults = evidence.of("site", "fault")
    for read in evidence.of("staff", "read"):
        for key in read["values"].keys() & writes.keys():
            begun = [it for it in writes[key] if it["sent_at"] < read["received_at"]]
            if not (settled := [it for it in begun if it["ok"] and it["received_at"] + _SPREADS_S < read["sent_at"]]):
                continue
            last, value = settled[-1], read["values"][key]
            if value not in [it["value"] for it in begun if not it["ok"] or it["sent_at"] >= last["sent_at"]]:
                own = (it for it in faults if it["part"] == f"proxy-{read['proxy']}")
                is_just_back = any(it["at"] < read["received_at"] < it["until"] + _JUST_BACK_S for it in own)
                yield Breach(
                    "stale_on_return" if is_just_back else "change_not_held",
                    f"at {read['received_at']:.2f} proxy {read['proxy']} gave {value!r} for {key}, "
                    f"{read['sent_at'] - last['received_at']:.1f} s after it became {last['value']!r}",
                )
