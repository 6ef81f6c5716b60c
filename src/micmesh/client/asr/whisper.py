"""Whisper (Radford et al. 2022, arXiv:2212.04356) on CTranslate2, with 8-bit weights and one core for each phrase.

The encoder gets the phrase and a little silence, and not the 30 s that it was trained on. That is five times cheaper,
but the decoder then sometimes repeats itself, as people do too. So a final reading with repeats is made again with more
silence, until the repeats go or are borne out. See journal/recogniser.md.
"""

import math
from itertools import accumulate
from pathlib import Path
from typing import NamedTuple

import ctranslate2
import numpy as np
import tokenizers
from faster_whisper.feature_extractor import FeatureExtractor
from faster_whisper.tokenizer import Tokenizer

from micmesh.client.asr.engine import Judge, Reading, Request, bare, before_a_loop, evenly_timed, levelled, split_words
from micmesh.client.lines import Word
from micmesh.common import RATE_HZ

_THREADS = 8  # they share the weights, but each keeps up to 70 MB
_LONGEST_WINDOW_S = 30.0
_SILENCES_S = 2.0, 8.0, _LONGEST_WINDOW_S
_STEPS_A_SECOND = 50  # of the encoder
_MOST_TOKENS = 224  # that the decoder gives
_MOST_TOKENS_A_SECOND = {"en": 7} | dict.fromkeys(("de", "es", "fr", "it", "nl", "pt", "ru"), 10)  # ends a loop
_MOST_FOREIGN_TOKENS_A_SECOND = 22  # some scripts take a token for each byte
_OPENING_MARKS = " ¿¡«„("  # which a loop leaves behind when it is cut
_EARLIER = " Yes, I see."  # with no text before it, it often writes English with no capitals or punctuation
_LEAST_SCORE = -1.2  # the mean log chance of a reading's tokens
_SAME_LANGUAGE_LOG_ODDS = 2.0  # that a talker goes on in their last language
_SLOWEST_LETTER_S = 0.12  # or else a word would take up the silence before it
_TELLING_S = 3.0  # a shorter phrase says less about its language


class _Decoded(NamedTuple):
    tokens: list[int]
    unrepeated: list[int]  # those before what may be a loop
    has_ended: bool  # by itself


class Whisper:
    def __init__(self, folder: Path) -> None:
        """`folder` is what `models.converted` gives."""
        self.folder = folder
        self._model = ctranslate2.models.Whisper(
            str(folder), compute_type="int8", intra_threads=1, inter_threads=_THREADS
        )
        self.is_multilingual: bool = self._model.is_multilingual
        self._pieces = tokenizers.Tokenizer.from_buffer((folder / "tokenizer.json").read_bytes())
        self._log_mel = FeatureExtractor(self._model.n_mels)

    def read(self, request: Request) -> Reading:
        if not (self._model.is_multilingual or "en" in request.languages):
            return Reading()
        encoded = self.encode(request)
        tokenizer = self._tokenizer(language := self.language_of(encoded, request))
        decoded = self._decode(encoded, tokenizer, request)
        is_quick_speech = not decoded.has_ended and decoded.unrepeated == decoded.tokens  # and no loop
        if is_quick_speech and not request.is_draft:
            decoded = self._decode(encoded, tokenizer, request, limits_the_pace=False)
        for silence_s in () if request.is_draft else _SILENCES_S[1:]:
            if decoded.unrepeated == decoded.tokens:
                break
            earlier, decoded = decoded, self._decode(encoded := self.encode(request, silence_s), tokenizer, request)
            if decoded.has_ended and decoded.tokens == earlier.tokens:
                break
        tokens = decoded.tokens if decoded.has_ended and not request.is_draft else decoded.unrepeated
        words = split_words(tokenizer.decode(tokens).replace("\ufffd", "").rstrip(_OPENING_MARKS))
        if request.is_draft:
            return Reading(evenly_timed(words, 0, request.seconds), language, tuple(tokens))
        return Reading(self.timed(encoded, words, language, request.seconds), language, is_cut=not decoded.has_ended)

    def is_common(self, word: str) -> bool:
        return len(self._pieces.encode(f" {word}", add_special_tokens=False)) == 1

    def judge(self, request: Request, language: str) -> Judge:
        encoded, tokenizer = self.encode(request), self._tokenizer(language)

        def log_chance(text: str) -> float:
            found = self._align(encoded, tokenizer, tokenizer.encode(text)[:_MOST_TOKENS], request.seconds)
            return float(np.log(np.array(found.text_token_probs) + 1e-30).sum())

        return log_chance

    def encode(self, request: Request, silence_s: float = _SILENCES_S[0]) -> ctranslate2.StorageView:
        window_s = min(request.seconds + silence_s, _LONGEST_WINDOW_S)
        window = np.zeros(math.ceil(window_s * _STEPS_A_SECOND) * RATE_HZ // _STEPS_A_SECOND, np.float32)
        window[: len(request.samples)] = levelled(request.samples)
        features = np.ascontiguousarray(self._log_mel(window, padding=0)[None])
        return self._model.encode(ctranslate2.StorageView.from_array(features))

    def language_of(self, encoded: ctranslate2.StorageView, request: Request) -> str:
        """The likeliest of the request's."""
        if not self._model.is_multilingual:
            return "en"
        if len(request.languages) == 1:
            return request.languages[0]
        chances, weight = dict(self._model.detect_language(encoded)[0]), min(1, request.seconds / _TELLING_S)

        def score(language: str) -> float:
            is_same = language == request.last_language
            return weight * math.log(chances[f"<|{language}|>"] + 1e-20) + is_same * _SAME_LANGUAGE_LOG_ODDS

        return max(request.languages, key=score)

    def timed(
        self, encoded: ctranslate2.StorageView, words: list[str], language: str, seconds: float
    ) -> tuple[Word, ...]:
        """Finds any words in the sound, by where the decoder attends as it reads them."""
        tokenizer = self._tokenizer(language)
        tokens = [tokenizer.encode(word) for word in words]
        firsts = [0, *accumulate(map(len, tokens))]
        if not 0 < firsts[-1] <= _MOST_TOKENS:
            return evenly_timed(words, 0, seconds)
        found = self._align(encoded, tokenizer, [it for its in tokens for it in its], seconds)
        rows, columns = np.array(found.alignments).T
        starts = np.append(columns / _STEPS_A_SECOND, seconds)[np.searchsorted(rows, np.arange(firsts[-1] + 1))]
        times, timed = np.minimum(starts, seconds).tolist(), []
        for word, its, first in zip(words, tokens, firsts, strict=False):
            has_a_mark = len(its) > 1 and not word[-1].isalnum()  # which takes up the pause after the word
            end = times[first + len(its) - has_a_mark]
            timed.append(Word(max(times[first], end - _SLOWEST_LETTER_S * (len(word) + 2)), end, word))
        return tuple(timed)

    def _align(
        self, encoded: ctranslate2.StorageView, tokenizer: Tokenizer, tokens: list[int], seconds: float
    ) -> "ctranslate2.models.WhisperAlignmentResult":
        steps = max(20, int(2 * _STEPS_A_SECOND * seconds))  # of the spectrogram
        return self._model.align(encoded, tokenizer.sot_sequence, [tokens], steps)[0]

    def _tokenizer(self, language: str) -> Tokenizer:
        return Tokenizer(self._pieces, self._model.is_multilingual, "transcribe", language)

    def _decode(
        self, encoded: ctranslate2.StorageView, tokenizer: Tokenizer, request: Request, *, limits_the_pace: bool = True
    ) -> _Decoded:
        pace = _MOST_TOKENS_A_SECOND.get(tokenizer.language_code, _MOST_FOREIGN_TOKENS_A_SECOND)
        most = min(_MOST_TOKENS, round(pace * (request.seconds + 1))) if limits_the_pace else _MOST_TOKENS
        earlier = [tokenizer.sot_prev, *tokenizer.encode(_EARLIER)] if tokenizer.language_code == "en" else []
        (result,) = self._model.generate(
            encoded,
            [[*earlier, *tokenizer.sot_sequence, tokenizer.no_timestamps, *request.prefix]],
            beam_size=1,
            max_length=most + max(most, len(earlier) + 4),  # it gives at most half, and counts the prompt
            return_scores=True,
            suppress_blank=not request.prefix,
        )
        tokens = [it for it in result.sequences_ids[0] if it < tokenizer.eot]
        spelt = [(at, letters) for at, it in enumerate(tokens) if (letters := self._letters(it))]
        kept = before_a_loop([letters for _, letters in spelt], has_ended=len(tokens) < most)
        if not spelt or (result.scores[0] < _LEAST_SCORE and not request.prefix):
            return _Decoded([], [], True)
        return _Decoded(tokens, tokens[: spelt[kept][0]] if kept < len(spelt) else tokens, len(tokens) < most)

    def _letters(self, token: int) -> str:
        """So that a loop is seen whatever its case and punctuation. A part of a character stands for itself."""
        text = self._pieces.decode([token])
        return f"#{token}" if "\ufffd" in text else bare(text)
