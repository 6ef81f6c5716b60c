*Current.*

# Judging the new saving and failover

The gateway now publishes at once, each stream has one author, and the archive is a union of segments. The three checkers
were brought up to the new promises from the requirements alone, before that code existed, by someone who wrote none of it.
[docs/checking.md](../docs/checking.md#what-a-fault-excuses) has the rules, and [PROMISES.md](../audit/PROMISES.md) the list.

## Seeds, written down before any was run

| Round | Brief schedules | Lasting schedules | Audits |
|---|---|---|---|
| For finding bugs, as often as need be | 0 to 9999 | 0 to 9999 | 800001 to 800009 |
| First | 300000 to 302499 | 310000 to 312499 | 810001 to 810010 |
| Second, after the last fixes | 320000 to 322499 | 330000 to 332499 | 820001 to 820010 |
