"""Moonshine's tiny English model (Jeffries et al. 2024, arXiv:2410.15608), decoded greedily on one thread.

The weights come with the `moonshine-voice` package. Its own API starts dozens of threads, so only its files are used.
"""

import math
from importlib.metadata import distribution
from pathlib import Path

import numpy as np
import onnxruntime

from micmesh.common import RATE_HZ, InputError, Samples

_START, _END = 1, 2
_HEADS, _HEAD_WIDTH = 8, 36
_MOST_TOKENS_A_SECOND = 6.5  # the authors' limit, which ends a decoder that has fallen into a loop
_SHORTEST = RATE_HZ // 2
_LEVEL_RMS = 0.06


class Recogniser:
    def __init__(self) -> None:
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

    def transcribe(self, samples: Samples) -> str:
        """The words of one phrase, of up to about 20 s and at any level."""
        if not samples.any():
            return ""
        audio = np.pad(samples * (_LEVEL_RMS / np.sqrt(np.mean(samples**2))), (0, max(0, _SHORTEST - len(samples))))
        mask = np.ones((1, len(audio)), np.int64)
        (encoded,) = self._encoder.run(None, {"input_values": audio[None].astype(np.float32), "attention_mask": mask})
        inputs: dict[str, np.ndarray] = dict.fromkeys(
            self._cache_names, np.zeros((1, _HEADS, 0, _HEAD_WIDTH), np.float32)
        )
        inputs |= {"encoder_hidden_states": encoded, "encoder_attention_mask": mask}
        tokens = [_START]
        for step in range(math.ceil(_MOST_TOKENS_A_SECOND * len(audio) / RATE_HZ) + 2):
            newest = {"input_ids": np.array([tokens[-1:]]), "use_cache_branch": np.array([step > 0])}
            logits, *caches = self._decoder.run(None, inputs | newest)
            if (token := int(logits[0, -1].argmax())) == _END:
                break
            tokens.append(token)
            for name, cache in zip(self._cache_names, caches, strict=True):
                if step == 0 or ".decoder." in name:  # what it holds of the audio is worked out only once
                    inputs[name] = cache
        text = b"".join(self._pieces[token] for token in tokens if token > _END).decode(errors="ignore")
        return " ".join(text.replace("\u2581", " ").split())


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
