"""The final pass by any server that has OpenAI's `POST /audio/transcriptions`."""

import io
import logging
import math
import os
import time
import wave

import httpx
import msgspec
import numpy as np

from micmesh.client.asr.engine import NoAnswerError, Reading, Request, evenly_timed, levelled, split_words
from micmesh.client.asr.whisper import Whisper
from micmesh.common import MALFORMED, RATE_HZ, InputError

_DEFAULT_MODEL = "whisper-1"
_ANSWERS_WITHIN_S = 8.0
_REST_S = 10.0  # after a failure, so that phrases do not queue for a server that hangs
_REFUSALS = {400, 401, 403, 404, 405, 422}  # which trying again will not mend

_log = logging.getLogger(__name__)


class _Answer(msgspec.Struct):
    text: str


class Server:
    """It is asked only for text, which all of them give. A `local` model chooses the language and times the words."""

    def __init__(self, address: str, local: Whisper | None) -> None:
        """`address` is as https://host/v1#MODEL. Any key is in $MICMESH_RECOGNISER_KEY."""
        url, _, model = address.partition("#")
        key = os.environ.get("MICMESH_RECOGNISER_KEY", "").strip()
        self.notice = ""  # while it fails
        self._model, self._local = model or _DEFAULT_MODEL, local
        self._failed_at_s = -math.inf
        try:
            headers = {"Authorization": f"Bearer {key}"} if key else {}
            self._client = httpx.Client(base_url=url, headers=headers, timeout=_ANSWERS_WITHIN_S)
            self._text(Request(np.zeros(RATE_HZ, np.float32)), "en")
        except (httpx.InvalidURL, UnicodeError):
            raise InputError("the recogniser's address or key is malformed; see docs/reference/options.md") from None
        except NoAnswerError as error:
            if isinstance(why := error.__cause__, httpx.HTTPStatusError) and why.response.status_code in _REFUSALS:
                advice = f"check its address, the model {self._model!r} and MICMESH_RECOGNISER_KEY"
                raise InputError(f"the recogniser's server gave {error}; {advice}") from None

    def read(self, request: Request) -> Reading:
        if time.monotonic() - self._failed_at_s < _REST_S:
            raise NoAnswerError
        if self._local is None:
            language = request.languages[0] if len(request.languages) == 1 else ""
            return Reading(evenly_timed(split_words(self._text(request, language)), 0, request.seconds), language)
        language = self._local.language_of(encoded := self._local.encode(request), request)
        words = split_words(self._text(request, language))
        return Reading(self._local.timed(encoded, words, language, request.seconds), language)

    def _text(self, request: Request, language: str) -> str:
        with wave.open(sound := io.BytesIO(), "wb") as file:
            file.setparams((1, 2, RATE_HZ, 0, "NONE", ""))
            file.writeframes((levelled(request.samples).clip(-1, 1) * 32767).astype("<i2").tobytes())
        fields = {"model": self._model, "response_format": "json"} | ({"language": language} if language else {})
        files = {"file": ("phrase.wav", sound.getvalue(), "audio/wav")}
        try:
            answer = self._client.post("audio/transcriptions", data=fields, files=files).raise_for_status()
            text = msgspec.json.decode(answer.content, type=_Answer).text
        except (httpx.HTTPError, *MALFORMED) as error:
            problem = type(error).__name__  # its text may have a secret
            if isinstance(error, httpx.HTTPStatusError):
                problem = f"status {error.response.status_code}"
            self._failed_at_s = time.monotonic()
            self.notice = f"The recogniser's server has failed ({problem}), so drafts stand until it answers."
            _log.warning(self.notice)
            raise NoAnswerError(problem) from error
        self.notice = ""
        return text
