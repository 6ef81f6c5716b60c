# O151: `meeting erase --yes` could take a talker of the next meeting

State: fixed

Found by: a reading of the operator's commands, and then a test.

**How it showed.** Without `--id`, the preview and the order each took the meeting that was open then. If one closed and the next opened between them, another person with the same number was erased.
`--id latest` did the same for `delete` and `settle --erase`. `delete` with no `--id` could not: the proxy deletes no open meeting.

**Cause.** The order did not name what it destroys.

**Fix.** An order that destroys needs the meeting's own id. The preview and the refusal give it.

**Test.** `tests/proxy/test_meetings.py::test_the_command_destroys_nothing_of_a_meeting_that_it_was_not_given_the_id_of`.

**Cost.** A script that erases must give `--id`.
