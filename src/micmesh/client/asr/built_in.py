"""Puts together the recognisers that come with micmesh, behind Silero's voice detector."""

import sys
from functools import partial

import httpx
import numpy as np
from faster_whisper.vad import get_vad_model
from safetensors import SafetensorError

from micmesh.client.asr.engine import Reading, Request, levelled
from micmesh.client.asr.models import converted
from micmesh.client.asr.moonshine import Recogniser
from micmesh.client.asr.passes import Passes
from micmesh.client.asr.scripts import in_script
from micmesh.client.asr.server import Server
from micmesh.client.asr.whisper import Whisper
from micmesh.client.lines import ENGLISH_ONLY
from micmesh.common import RATE_HZ, Floats, InputError, Samples
from micmesh.dsp.speaker.embedding import trained_net

DRAFT_MODEL = "openai/whisper-base"  # but Moonshine drafts a meeting that is all in English
FINAL_MODEL = "openai/whisper-large-v3-turbo"

_DETECTOR_STEP = 512  # samples
_POSSIBLE, _LIKELY, _SURE = 0.5, 0.8, 0.9  # the detector's chances of speech
_LEAST_POSSIBLE_STEPS, _ENOUGH_SURE_STEPS = 5, 15
_LEAST_SPEECH_LOG_ODDS = 2.0  # by the speaker net
_NET_HEARS = 5600, 2 * RATE_HZ  # samples, at least and at most
_SHORTEST_VOICE_S = 0.4


def built_in(name: str) -> Passes:
    """`name` is "moonshine", a server's address, a Whisper model for the final pass, or empty for the default."""
    english, is_server = Recogniser.for_captions(), name.startswith(("http://", "https://"))
    trained_net()  # now, since threads that read its file at once can crash the parser of Python 3.11
    passes = partial(Passes, has_speech=_has_speech, voiceprint=_voiceprint, in_script=in_script)
    if name == "moonshine":
        return passes(
            english.read, english.read, is_common=english.is_common, judge=english.judge, is_multilingual=False
        )
    quick, notice = None, ""
    best = load_whisper(name) if name and not is_server else None  # what was asked for by name must be had
    try:
        best = best if name else load_whisper(FINAL_MODEL)
        quick = load_whisper(DRAFT_MODEL)
    except InputError as error:
        if (quick := best) is None:
            what = "drafts are in English only" if is_server else ENGLISH_ONLY
            notice = f"Whisper is missing, so {what}, with more errors. Run `micmesh models`."
            print(f"{notice} ({error})", file=sys.stderr)

    def draft(request: Request) -> Reading:
        return (quick if quick and request.languages != ("en",) else english).read(request)

    local = best or quick or english
    passes = partial(passes, draft, is_common=local.is_common, judge=local.judge)
    if is_server:
        server = Server(name, quick)
        return passes(server.read, trouble=lambda: server.notice or notice)
    return passes(local.read, trouble=lambda: notice, is_multilingual=best is not None and best.is_multilingual)


def load_whisper(name: str) -> Whisper:
    try:
        return Whisper(converted(name))
    except (OSError, ValueError, KeyError, RuntimeError, httpx.HTTPError, SafetensorError) as error:
        raise InputError(f"cannot load the Whisper model {name!r}: {' '.join(str(error).split())}") from None


def _has_speech(samples: Samples) -> bool:
    """Whisper gives words to any noise. Silero passes some claps and notes, so in doubt the speaker net must agree."""
    sound = np.pad(levelled(samples), (0, -len(samples) % _DETECTOR_STEP))
    chances = get_vad_model()(sound).ravel()
    if np.sum(chances > _SURE) >= _ENOUGH_SURE_STEPS:
        return True
    steps = sound.reshape(-1, _DETECTOR_STEP)[chances > _POSSIBLE]
    if len(steps) < _LEAST_POSSIBLE_STEPS or chances.max() < _LIKELY:
        return False
    least, most = _NET_HEARS
    embedding = trained_net().embed(np.resize(steps, max(steps.size, least))[-most:])
    return embedding.speech_log_odds > _LEAST_SPEECH_LOG_ODDS


def _voiceprint(samples: Samples) -> Floats | None:
    """The speaker net's embedding, times the seconds of sound."""
    seconds = len(sound := samples[samples != 0]) / RATE_HZ
    return seconds * trained_net().embed(sound).vector.astype(float) if seconds >= _SHORTEST_VOICE_S else None
