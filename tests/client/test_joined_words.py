"""The word list joins no common words into a name that the sound is against."""

from micmesh.client.asr.engine import evenly_timed, split_words
from micmesh.client.asr.spelling import respelt


def test_no_one_does_not_become_a_listed_surname():
    heard, is_common = evenly_timed(split_words("No one voted against the plan."), 0, 2), lambda _: True
    assert respelt(heard, ["Noone"], is_common, lambda it: -5.8 * ("Noone" in it)) == heard  # as Whisper scored it
