"""Word error rates: one recogniser, cutting phrases in one way, on the streams, the best microphones and dry voices."""

import re
from collections.abc import Callable
from functools import partial

from meeteval.wer.wer.cp import cp_word_error_rate

from micmesh.client.asr import PhraseCutter, Recogniser
from micmesh.common import RATE_HZ, Samples
from micmesh.lab.check.room import Evidence, WordErrors
from micmesh.lab.check.signals import SETTLE, Reader, in_band
from micmesh.lab.scene import Scene

_LONGEST_PHRASE_S = 12.0
_READ = 60 * RATE_HZ
_SPELLED_OUT = {"mr": "mister", "mrs": "missus", "dr": "doctor", "st": "saint"}


def word_errors(evidence: Evidence, scene: Scene) -> WordErrors:
    """Every stream counts, whole: a ghost's words are insertions, and an undiscovered talker's are deletions."""
    talkers = range(scene.room.talkers)
    said, read = _said(scene), partial(_transcript, Recogniser())

    def best_mic(talker: int, start: int, stop: int) -> Samples:
        return scene.mic(evidence.best_mics[talker].node, start, stop) * scene.in_turn(talker, start, stop)

    heard = {
        "wer": {stream.id: read(stream.audio, int(stream.edges[-1])) for stream in evidence.history.streams},
        "wer_best_mic": {str(talker): read(partial(best_mic, talker), scene.samples) for talker in talkers},
        "wer_dry": {str(talker): read(partial(scene.dry, talker), scene.samples) for talker in talkers},
    }
    spoken = sum(len(text.split()) for text in said.values())
    return WordErrors(spoken, {name: _errors(said, texts) for name, texts in heard.items()})


def word_error_rate(scene: Scene, voice: Reader) -> float | None:
    """Of one signal for each talker, read as `voice(talker, start, stop)` on the room's true clock."""
    said, recogniser = _said(scene), Recogniser()
    heard = {talker: _transcript(recogniser, partial(voice, int(talker)), scene.samples) for talker in said}
    spoken = sum(len(text.split()) for text in said.values())
    return _errors(said, heard) / spoken if spoken else None


def plain(text: str) -> str:
    """Lower case with no punctuation, as LibriSpeech writes it."""
    words = re.findall(r"\w+(?:'\w+)*", text.lower().replace("\u2019", "'"))
    return " ".join(_SPELLED_OUT.get(word, word) for word in words)


def _said(scene: Scene) -> dict[str, str]:
    talkers = range(scene.room.talkers)
    return {str(t): plain(" ".join(turn.text for turn in scene.turns if turn.talker == t)) for t in talkers}


def _transcript(recogniser: Recogniser, read: Callable[[int, int], Samples], length: int) -> str:
    cutter, texts = PhraseCutter(_LONGEST_PHRASE_S), []
    for start in range(0, length, _READ):
        audio = in_band(read(start - SETTLE, min(start + _READ, length) + SETTLE))[SETTLE:-SETTLE]
        texts += [recogniser.transcribe(phrase.samples) for phrase in cutter.push(audio)]
    if last := cutter.unfinished():
        texts.append(recogniser.transcribe(last.samples))
    return plain(" ".join(texts))


def _errors(said: dict[str, str], heard: dict[str, str]) -> int:
    """cpWER's count. meeteval takes at most 20 speakers, so the shortest beyond those count as insertions."""
    texts = sorted(heard.values(), key=len, reverse=True)
    paired = dict(enumerate(texts[:20])) or {0: ""}
    errors = cp_word_error_rate(said or {"": ""}, paired, reference_sort=False, hypothesis_sort=False).errors
    return int(errors) + sum(len(text.split()) for text in texts[20:])
