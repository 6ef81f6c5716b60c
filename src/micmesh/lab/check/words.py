"""Word error rates: one recogniser, cutting phrases in one way, on the streams, the best microphones and dry voices."""

import re
from collections import defaultdict
from collections.abc import Callable, Iterable
from functools import partial
from typing import NamedTuple

import numpy as np
from meeteval.wer.wer.siso import siso_word_error_rate
from numpy.typing import NDArray
from scipy.optimize import linear_sum_assignment

from micmesh.client.asr import Passes, PhraseCutter, Recogniser, Transcribe, load_recogniser
from micmesh.client.asr.engine import Request
from micmesh.client.captioner import Captioner
from micmesh.client.lines import Caption, Renaming, final_lines
from micmesh.client.phrasing import phrase_cutter
from micmesh.common import RATE_HZ, Samples
from micmesh.events import Frame
from micmesh.gate import Gate
from micmesh.lab.check.clear import clear_stream, has_clear
from micmesh.lab.check.replay import replay
from micmesh.lab.check.room import Evidence, WordErrors
from micmesh.lab.check.signals import SETTLE, Reader, in_band
from micmesh.lab.check.sound import Sound
from micmesh.lab.scene import Scene

_LONGEST_PHRASE_S = 12.0
_OPENING_S = 5.0
_READ = 60 * RATE_HZ
_SPELLED_OUT = {"mr": "mister", "mrs": "missus", "dr": "doctor", "st": "saint"}


class _Text(NamedTuple):
    """What the recogniser made of one phrase."""

    start: float  # in samples
    words: str


def word_errors(evidence: Evidence, scene: Scene) -> dict[str, WordErrors]:
    """Every stream counts, whole: a ghost's words are insertions, and an undiscovered talker's are deletions.

    A talker whose speech has no transcript is left out, with that talker's streams.
    """
    said, recogniser = _said(scene), Recogniser()
    if not any(said.values()):
        return {}
    read, passes = partial(_transcript, recogniser), load_recogniser()
    sounds = [sound for sound in evidence.sounds if sound.talker is None or sound.talker in said]
    left_out = {sound.stream.id for sound in evidence.sounds} - {sound.stream.id for sound in sounds}

    def best_mic(talker: int, start: int, stop: int) -> Samples:
        node, mic, _ = evidence.best_mics[talker]
        return np.asarray(scene.recorded(node, start, stop)[mic] * scene.in_turn(talker, start, stop))

    phrases = [
        _in_true_time(sound, _phrases(recogniser.transcribe, sound.stream.audio, sound.stream.edges[-1]))
        for sound in sounds
    ]
    streams = list(map(_joined, phrases))
    by_talker = defaultdict[str, list[_Text]](list)
    for sound, texts in zip(sounds, phrases, strict=True):
        by_talker[evidence.history.identity(sound.stream.id)] += texts
    best_mics = {talker: read(partial(best_mic, talker), scene.samples) for talker in said}
    heard: dict[str, Iterable[str]] = {
        "wer": streams,
        "gated_wer": [read(partial(_cut, pcm), len(pcm)) for pcm in _gated(evidence, left_out)],
        "talker_wer": map(_joined, by_talker.values()),
        "wer_best_mic": best_mics.values(),
        "wer_dry": [read(partial(scene.dry, talker), scene.samples) for talker in said],
        "caption_wer": _captions(evidence, passes, left_out),
        "caption_wer_best_mic": [_captioned(passes, partial(best_mic, talker), scene.samples) for talker in said],
    }
    if has_clear(evidence.run):
        clear = (clear_stream(evidence.run, evidence.truth.room.name, sound.stream) for sound in sounds)
        heard["clear_wer"] = [read(stream.audio, stream.edges[-1]) for stream in clear]
    in_order = sorted(zip(sounds, streams, strict=True), key=lambda pair: pair[0].timing.starts[0])
    own = {talker: " ".join(text for sound, text in in_order if sound.talker == talker) for talker in said}
    spoken = sum(len(text.split()) for text in said.values())
    return {name: WordErrors(_errors(said, texts), spoken) for name, texts in heard.items()} | {
        "wer_first_5s": _opening_errors(scene, own),
        "wer_first_5s_best_mic": _opening_errors(scene, best_mics),
    }


def word_error_rate(scene: Scene, voice: Reader) -> float | None:
    """Of one signal for each talker, read as `voice(talker, start, stop)` on the room's true clock."""
    said, recogniser = _said(scene), Recogniser()
    heard = [_transcript(recogniser, partial(voice, talker), scene.samples) for talker in said]
    spoken = sum(len(text.split()) for text in said.values())
    return _errors(said, heard) / spoken if spoken else None


def plain(text: str) -> str:
    """Lower case with no punctuation, as LibriSpeech writes it."""
    words = re.findall(r"\w+(?:'\w+)*", text.lower().replace("\u2019", "'"))
    return " ".join(_SPELLED_OUT.get(word, word) for word in words)


def _said(scene: Scene) -> dict[int, str]:
    """By talker, for all but those who speak with no transcript."""
    texts = {t: [turn.text for turn in scene.turns if turn.talker == t] for t in range(scene.room.talkers)}
    return {talker: plain(" ".join(turns)) for talker, turns in texts.items() if any(turns) or not turns}


def _captions(evidence: Evidence, passes: Passes, left_out: set[str]) -> list[str]:
    """The final captions of each talker that the client can tell apart, from the clear signal if the run has it."""
    history, captioner, news = evidence.history, Captioner(), list[Caption | Renaming]()
    for event in replay(evidence.run, evidence.truth.room.name, history, clear=has_clear(evidence.run)):
        captioner.receive(event)
        news += captioner.finals(passes)
    captioner.close()
    texts = defaultdict[str, list[str]](list)
    for line in final_lines([*news, *captioner.finals(passes)]):
        if line.speaker not in left_out:
            texts[history.identity(line.speaker)].append(line.text)
    return [plain(" ".join(phrases)) for phrases in texts.values()]


def _captioned(passes: Passes, read: Callable[[int, int], Samples], length: int) -> str:
    """One signal, cut and recognised as captions are."""

    def transcribe(samples: Samples) -> str:
        return "".join(word.text for word in passes.hear(Request(samples)).reading.words)

    return _joined(_phrases(transcribe, read, length, phrase_cutter()))


def _gated(evidence: Evidence, left_out: set[str]) -> list[NDArray[np.int16]]:
    """The streams as `micmesh listen` gives them."""
    gates, audio = defaultdict[str, Gate](Gate), defaultdict[str, bytearray](bytearray)
    for event in replay(evidence.run, evidence.truth.room.name, evidence.history):
        if isinstance(event, Frame) and event.stream not in left_out:
            audio[event.stream] += b"".join(frame.pcm for frame in gates[event.stream].push(event))
    for stream, gate in gates.items():
        audio[stream] += b"".join(frame.pcm for frame in gate.flush())
    return [np.frombuffer(pcm, np.int16) for pcm in audio.values()]


def _cut(pcm: NDArray[np.int16], start: int, stop: int) -> Samples:
    held = pcm[max(start, 0) : stop] / np.float32(32768)
    return np.pad(held, (max(-start, 0), stop - max(start, 0) - len(held)))


def _in_true_time(sound: Sound, texts: list[_Text]) -> list[_Text]:
    return [
        _Text(float(np.interp(start, sound.stream.edges[:-1], sound.timing.starts)), words) for start, words in texts
    ]


def _opening_errors(scene: Scene, heard: dict[int, str]) -> WordErrors:
    """Over the words of each talker's first 5 s of turns, which are taken to be evenly spread within a turn."""
    errors = spoken = 0
    for talker, text in heard.items():
        opening, left = list[str](), _OPENING_S * RATE_HZ
        for turn in (turn for turn in scene.turns if turn.talker == talker):
            words = plain(turn.text).split()
            opening += words[: round(len(words) * max(0, left) / (turn.stop - turn.start))]
            left -= turn.stop - turn.start
        errors += distance_to_a_prefix(opening, text.split()[: 2 * len(opening)])
        spoken += len(opening)
    return WordErrors(errors, spoken)


def distance_to_a_prefix(said: list[str], heard: list[str]) -> int:
    """The least Levenshtein distance from `said` to any start of `heard`."""
    distances = list(range(len(heard) + 1))
    for word in said:
        before, distances = distances, [distances[0] + 1]
        for index, other in enumerate(heard):
            distances.append(min(before[index] + (word != other), before[index + 1] + 1, distances[-1] + 1))
    return min(distances)


def _transcript(recogniser: Recogniser, read: Callable[[int, int], Samples], length: int) -> str:
    return _joined(_phrases(recogniser.transcribe, read, length))


def _phrases(
    transcribe: Transcribe, read: Callable[[int, int], Samples], length: int, cutter: PhraseCutter | None = None
) -> list[_Text]:
    cutter, texts = cutter or PhraseCutter(_LONGEST_PHRASE_S), []
    for start in range(0, length, _READ):
        audio = in_band(read(start - SETTLE, min(start + _READ, length) + SETTLE))[SETTLE:-SETTLE]
        texts += [_Text(phrase.start, transcribe(phrase.samples)) for phrase in cutter.push(audio)]
    if last := cutter.unfinished():
        texts.append(_Text(last.start, transcribe(last.samples)))
    return texts


def _joined(texts: list[_Text]) -> str:
    return plain(" ".join(text.words for text in sorted(texts, key=lambda text: text.start)))


def _errors(said: dict[int, str], heard: Iterable[str]) -> int:
    """cpWER's count. meeteval counts each pair's errors; the pairing is ours, because its own stops at 20 speakers."""
    spoken, texts = list(said.values()), list(heard)
    spoken, texts = spoken + [""] * (len(texts) - len(spoken)), texts + [""] * (len(spoken) - len(texts))
    errors = np.array([[siso_word_error_rate(one, other).errors for other in texts] for one in spoken])
    return int(errors[linear_sum_assignment(errors)].sum()) if spoken else 0
