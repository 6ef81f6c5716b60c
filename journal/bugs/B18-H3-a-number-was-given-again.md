# B18, H3: A talker's number went to another person

State: fixed

Found by: the review of 0b20f5c, in its parts on saving and on talkers.

**How it showed.** After a merge, the next newcomer got the merged talker's number, so `erase ROOM 2 --yes` could take somebody
else.

**Cause.** A new number was the highest plus one.

**Fix.** The meeting counts the numbers that it has given.

**Test.** `tests/proxy/test_destroying.py::test_a_link_does_not_overrule_two_names_and_a_number_is_never_given_again`

**Cost.** Gaps in the numbers.
