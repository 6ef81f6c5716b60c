"""Runs eSpeak NG once: `python espeak.py VOICE PITCH WORDS_PER_MINUTE TEXT` writes 16-bit samples to its output.

The library carries state from one text to the next, so only a process of its own says the same text the same way.
"""

import ctypes
import sys
from typing import Any

import espeakng_loader

RATE_HZ = 22_050

# From speak_lib.h.
_SYNCHRONOUS = 2
_RATE, _PITCH = 1, 3
_BY_CHARACTER = 1
_UTF8, _END_PAUSE = 1, 0x1000
_Callback = ctypes.CFUNCTYPE(ctypes.c_int, ctypes.POINTER(ctypes.c_short), ctypes.c_int, ctypes.c_void_p)


def _write(samples: Any, count: int, _events: int) -> int:
    if count > 0:
        sys.stdout.buffer.write(ctypes.string_at(samples, 2 * count))
    return 0


def say(voice: str, pitch: int, words_per_minute: int, text: str) -> None:
    library = ctypes.CDLL(espeakng_loader.get_library_path())
    if library.espeak_Initialize(_SYNCHRONOUS, 0, espeakng_loader.get_data_path().encode(), 0) != RATE_HZ:
        raise RuntimeError("eSpeak NG did not start")
    if library.espeak_SetVoiceByName(voice.encode()) != 0:
        raise RuntimeError(f"eSpeak NG has no voice {voice}")
    callback = _Callback(_write)
    library.espeak_SetSynthCallback(callback)
    library.espeak_ng_SetRandSeed(ctypes.c_long(1))
    library.espeak_SetParameter(_PITCH, pitch, 0)
    library.espeak_SetParameter(_RATE, words_per_minute, 0)
    encoded = text.encode()
    library.espeak_Synth(
        encoded, ctypes.c_size_t(len(encoded) + 1), 0, _BY_CHARACTER, 0, _UTF8 | _END_PAUSE, None, None
    )


if __name__ == "__main__":
    say(sys.argv[1], int(sys.argv[2]), int(sys.argv[3]), sys.argv[4])
