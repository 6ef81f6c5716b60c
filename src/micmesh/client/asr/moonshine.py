"""Moonshine's tiny English model (Jeffries et al. 2024, arXiv:2410.15608), run on one thread.

The weights come with the `moonshine-voice` package. Its own API starts dozens of threads, so only its files are used.
"""

import math
from importlib.metadata import distribution
from itertools import pairwise
from pathlib import Path
from typing import NamedTuple, Self

import numpy as np
import onnxruntime
from scipy.special import log_softmax

from micmesh.client.asr.engine import Judge, Reading, Request, before_a_loop, evenly_timed, levelled, split_words
from micmesh.common import RATE_HZ, InputError, Samples

_START, _END = 1, 2
_HEADS, _HEAD_WIDTH = 8, 36
_MOST_TOKENS_A_SECOND = 6.5  # the authors' limit, which ends a decoder that has fallen into a loop
_QUICKEST_TOKENS_A_SECOND = 13.0  # for a final reading that has met that limit
_SHORTEST = RATE_HZ // 2
_SHORTEST_LOOP = 12  # triples of tokens
_LEAST_SCORE_OF_REPEATS = -0.35  # spoken ones score above -0.25, and those of babble below -0.5
_BEAM_DEPTH = 4.0  # a reading whose score is this far behind the best is dropped
_JUDGES_WEIGHT = 2.7  # it tells like words apart less sharply than Whisper, for which `spelling` has its limits


class _Reading(NamedTuple):
    score: float  # the log of its chance
    tokens: list[int]
    row: int  # in the decoder's last batch


class Recogniser:
    """By default it decodes greedily and gives every reading. The word errors of signals are measured that way."""

    # Four `beams` save 1.9 ± 0.3 points of word errors for 1.4 times the CPU, and a `least_score` of -0.7 about half a
    # point. `drops_loops` takes the words out of babble; its effect on word errors was not measured. All three are off
    # so that signals are scored by the plain recogniser. Turn them on for captions, by `for_captions`. See
    # journal/clear.md.
    def __init__(self, beams: int = 1, least_score: float = -math.inf, drops_loops: bool = False) -> None:
        """A phrase has no words if the mean log chance of its tokens is below `least_score`."""
        self._drops_loops = drops_loops
        self._beams = beams
        self._least_score = least_score
        folder = Path(str(distribution("moonshine-voice").locate_file("moonshine_voice/assets/tiny-en")))
        if not folder.is_dir():
            raise InputError("this moonshine-voice carries no model; run `pip install moonshine-voice==0.0.59`")
        options = onnxruntime.SessionOptions()
        options.intra_op_num_threads = options.inter_op_num_threads = 1
        options.log_severity_level = 3
        self._encoder = onnxruntime.InferenceSession(folder / "encoder_model.ort", options)
        self._decoder = onnxruntime.InferenceSession(folder / "decoder_model_merged.ort", options)
        self._cache_names = [entry.name for entry in self._decoder.get_inputs() if entry.name.startswith("past_")]
        self._pieces = _read_pieces((folder / "tokenizer.bin").read_bytes())
        self._ids = {piece: token for token, piece in enumerate(self._pieces)}

    @classmethod
    def for_captions(cls) -> Self:
        """The same model, searched more widely. It leaves out what it could only guess, which is mostly crosstalk."""
        return cls(beams=4, least_score=-0.7, drops_loops=True)

    def transcribe(self, samples: Samples) -> str:
        """The words of one phrase, of up to about 20 s and at any level."""
        return self._text(self._tokens(samples, self._beams)[0])

    def read(self, request: Request) -> Reading:
        """As an engine of captions. It would make English nonsense of a meeting that has no English."""
        if "en" not in request.languages:
            return Reading()
        beams = 1 if request.is_draft else self._beams
        tokens, is_cut = self._tokens(request.samples, beams, request.prefix)
        if is_cut and not request.is_draft:
            tokens, is_cut = self._tokens(request.samples, beams, request.prefix, _QUICKEST_TOKENS_A_SECOND)
        return Reading(evenly_timed(split_words(self._text(tokens)), 0, request.seconds), "en", tuple(tokens), is_cut)

    def is_common(self, word: str) -> bool:
        return f"\u2581{word}".encode() in self._ids

    def judge(self, request: Request, language: str) -> Judge:
        """On Whisper's scale. It knows nothing of other languages, so it finds all their texts impossible."""
        state = self._first_state(request.samples) | {"use_cache_branch": np.array([False])}

        def log_chance(text: str) -> float:
            tokens = [_START, *self._tokens_of(text), _END]
            logits = self._decoder.run(None, state | {"input_ids": np.array([tokens[:-1]])})[0][0]
            return _JUDGES_WEIGHT * float(log_softmax(logits, axis=1)[np.arange(len(logits)), tokens[1:]].sum())

        return log_chance if language == "en" else lambda _: -math.inf

    def _tokens_of(self, text: str) -> list[int]:
        """By byte-pair merges, the lowest token first, and with no letter that the model lacks.

        The model has only ever seen a word split this way, and finds any other split most unlikely.
        """
        pieces = [it.encode() for it in text.replace(" ", "\u2581")]
        while merges := [(self._ids[a + b], at) for at, (a, b) in enumerate(pairwise(pieces)) if a + b in self._ids]:
            token, at = min(merges)
            pieces[at : at + 2] = [self._pieces[token]]
        return [self._ids[it] for it in pieces if it in self._ids]

    def _first_state(self, samples: Samples) -> dict[str, np.ndarray]:
        """The encoded sound, and the decoder's empty caches."""
        audio = np.pad(levelled(samples), (0, max(0, _SHORTEST - len(samples))))
        mask = np.ones((1, len(audio)), np.int64)
        (encoded,) = self._encoder.run(None, {"input_values": audio[None], "attention_mask": mask})
        caches = dict.fromkeys(self._cache_names, np.zeros((1, _HEADS, 0, _HEAD_WIDTH), np.float32))
        return {"encoder_hidden_states": encoded, "encoder_attention_mask": mask, **caches}

    def _tokens(
        self, samples: Samples, beams: int, prefix: tuple[int, ...] = (), pace: float = _MOST_TOKENS_A_SECOND
    ) -> tuple[list[int], bool]:
        """Returns the tokens, and whether they were cut at `pace` tokens a second."""
        if not samples.any():
            return [], False
        most_steps = max(2, math.ceil(pace * max(len(samples), _SHORTEST) / RATE_HZ) + 2 - len(prefix))
        score, tokens, _ = self._search(self._first_state(samples), most_steps, beams, prefix)
        least_score = _LEAST_SCORE_OF_REPEATS if self._drops_loops and _is_a_loop(tokens) else self._least_score
        if score / (len(tokens) - 1) < least_score:
            return [], False
        may_loop = self._drops_loops and tokens[-1] != _END  # repeats that end by themselves were spoken
        tokens = [token for token in tokens if token > _END]
        return (tokens[: before_a_loop(tokens)] if may_loop else tokens), may_loop

    def _text(self, tokens: list[int]) -> str:
        text = b"".join(self._pieces[token] for token in tokens).decode(errors="ignore")
        return " ".join(text.replace("\u2581", " ").split())

    def _search(self, state: dict[str, np.ndarray], most_steps: int, beams: int, prefix: tuple[int, ...]) -> _Reading:
        """Beam search. Of the readings that end, the one whose tokens are likeliest on average wins."""
        caches = self._cache_names
        readings, ended = [_Reading(0.0, [_START, *prefix], 0)], list[_Reading]()
        for step in range(most_steps):
            newest = np.array([reading.tokens[-1:] if step else reading.tokens for reading in readings])
            logits, *outputs = self._decoder.run(
                None, state | {"input_ids": newest, "use_cache_branch": np.array([step > 0])}
            )
            best = self._extended(readings, log_softmax(logits[:, -1], axis=1), beams)
            ended += [reading for reading in best if reading.tokens[-1] == _END]
            width, readings = len(readings), [reading for reading in best if reading.tokens[-1] != _END]
            if not readings or len(ended) >= beams:
                break
            # What the caches hold of the audio is worked out only once, and is the same in every row.
            fresh = {name: it for name, it in zip(caches, outputs, strict=True) if step == 0 or ".decoder." in name}
            rows, same_width = [reading.row for reading in readings], len(readings) == width
            state = {name: it if same_width and name not in fresh else it[rows] for name, it in (state | fresh).items()}
        return max(ended or readings, key=lambda reading: reading.score / len(reading.tokens))

    def _extended(self, readings: list[_Reading], log_chances: np.ndarray, beams: int) -> list[_Reading]:
        """The best readings that are one token longer."""
        longer = [
            _Reading(reading.score + float(log_chances[row, token]), [*reading.tokens, int(token)], row)
            for row, reading in enumerate(readings)
            for token in np.argpartition(-log_chances[row], beams)[:beams]
        ]
        best = sorted(longer, reverse=True)[:beams]
        return [reading for reading in best if reading.score > best[0].score - _BEAM_DEPTH]


def _is_a_loop(tokens: list[int]) -> bool:
    """The model reads babble as a few words over and over. Most triples are then repeats."""
    triples = list(zip(tokens, tokens[1:], tokens[2:], strict=False))
    return len(triples) >= _SHORTEST_LOOP and 2 * len(set(triples)) < len(triples)


def _read_pieces(table: bytes) -> list[bytes]:
    """Each token's bytes follow their count, which takes a second byte from 128 up."""
    pieces, at = [], 0
    while at < len(table):
        length, at = table[at], at + 1
        if length >= 128:
            length, at = length - 128 + 128 * table[at], at + 1
        pieces.append(table[at : at + length])
        at += length
    return pieces
