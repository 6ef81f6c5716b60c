"""What the gateway concludes from its streams' voices. A made-up net reads each voice from a frame's constant level."""

from collections.abc import Mapping

import numpy as np

from micmesh.dsp.primitives.units import BLOCK, SLOT_S, Samples
from micmesh.dsp.speaker.embedding import Embedding, SpeakerNet
from micmesh.events import Frame, to_audio
from micmesh.gateway.voices.identity import Finding, Identities
from micmesh.protocol.messages import Verdict

CLATTER, ADA, BEN, CY = 1, 2, 3, 4


class LevelNet(SpeakerNet):
    def __init__(self) -> None:
        self._random = np.random.default_rng(0)

    def embed(self, sound: Samples) -> Embedding:
        voice = round(100 * float(np.median(sound)))
        vector = np.eye(64)[voice] + self._random.normal(0, 0.05, 64)
        return Embedding(np.asarray(vector / np.linalg.norm(vector), np.float32), -9 if voice == CLATTER else 9)


class Meeting:
    def __init__(self) -> None:
        self.identities = Identities(LevelNet())
        self._now_s = 1000.0
        self.seq = 0

    def turn(self, voices: Mapping[int, int], seconds: float = 8, active: float = 1) -> Finding | None:
        """After a pause, each of the streams carries its voice until the time is up or something is found."""
        self._now_s += 2
        for _ in range(round(seconds / SLOT_S)):
            self._now_s += SLOT_S
            for stream, voice in voices.items():
                labels = (
                    "aspen",
                    str(stream),
                    self.seq,
                    1,
                    (0,),
                    (),
                    0,
                    False,
                    False,
                    BLOCK,
                    "",
                    self._now_s,
                    self._now_s,
                )
                frame = Frame(*labels, audio=to_audio(np.full(BLOCK, voice / 100)), active=active)
                if self.identities.hear(frame) and (finding := self.identities.judge(stream, self._now_s)):
                    return finding
        return None


def ada_and_ben() -> Meeting:
    meeting = Meeting()
    for voices in ({1: ADA}, {2: BEN}, {1: ADA, 2: BEN}):
        assert meeting.turn(voices) is None
    return meeting


def test_a_newcomer_in_a_seat_ends_its_stream_and_whoever_left_is_known_again() -> None:
    meeting = ada_and_ben()
    assert meeting.turn({1: CY}) == Finding(Verdict.STRANGER, 1)
    meeting.identities.end(1)
    assert meeting.turn({3: CY}) is None
    assert meeting.turn({4: ADA}) == Finding(None, 4, link=(4, 1))
    assert meeting.turn({4: ADA}) is None


def test_two_who_swap_seats_get_their_own_streams_back_even_if_they_talk_at_once() -> None:
    for voices in ({1: BEN}, {1: BEN, 2: ADA}):
        meeting = ada_and_ben()
        assert meeting.turn(voices) == Finding(Verdict.SWAPPED, 1, 2)
        assert meeting.turn({1: ADA, 2: BEN}) is None


def test_a_leak_is_no_change_of_talker() -> None:
    meeting = ada_and_ben()
    assert meeting.turn({2: BEN, 1: BEN}) is None
    assert meeting.turn({1: CY}, active=0.2) is None
    assert [meeting.turn({1: voice}, 2.2) for voice in (CY, ADA, CY, ADA)] == [None] * 4


def test_a_second_stream_of_one_voice_is_merged_whether_it_follows_the_first_or_echoes_it() -> None:
    assert ada_and_ben().turn({3: ADA}) == Finding(Verdict.NOBODY, 1, link=(3, 1))
    meeting = ada_and_ben()
    meeting.turn({1: ADA})
    assert meeting.turn({3: ADA}) == Finding(Verdict.DUPLICATE, 3, 1, link=(3, 1))
    meeting = ada_and_ben()
    assert meeting.turn({3: ADA, 1: ADA}, 6) is None
    assert meeting.turn({3: ADA, 1: ADA}) == Finding(Verdict.NOBODY, 3)


def test_a_gateway_that_took_over_links_no_streams_that_began_before_it() -> None:
    meeting = Meeting()
    meeting.seq = 5000
    assert [meeting.turn({stream: ADA}, 12) for stream in (1, 2)] == [None, None]


def test_noise_ends_a_stream_that_has_carried_little_else_but_not_a_persons() -> None:
    assert ada_and_ben().turn({3: CLATTER}) == Finding(Verdict.NOBODY, 3)
    assert ada_and_ben().turn({1: CLATTER}, 20) is None
