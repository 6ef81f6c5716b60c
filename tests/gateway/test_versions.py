"""A frame's record holds coded audio, so whoever rescues it must decode it to the very samples of its digest."""

from collections.abc import Iterator

import numpy as np
import pytest
from msgspec.structs import replace
from scipy import fft

from micmesh import events
from micmesh.dsp import codec
from micmesh.dsp.codec import reference
from micmesh.dsp.codec.framing import pair
from micmesh.dsp.primitives.units import BLOCK, Samples
from micmesh.gateway import versions
from micmesh.protocol.messages import FrameRecord


def records() -> Iterator[FrameRecord]:
    random = np.random.default_rng(0)
    for seq in range(100):
        one, other = (codec.encode(random.normal(0, 0.1, BLOCK).astype(np.float32), 0.1) for _ in range(2))
        yield FrameRecord("1-a", seq, seq, 1, 1, (1,), (), False, 0.0, 0.0, b"", pair(one, other) if seq % 2 else one)


def test_a_frame_that_is_rescued_on_a_processor_with_other_rounding_fits_its_digest(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    def idct_by_a_matrix(coefficients: Samples) -> Samples:
        samples: Samples = coefficients @ basis.astype(coefficients.dtype)
        return samples

    basis, published = fft.idct(np.eye(BLOCK), norm="ortho"), [versions.with_digest(it) for it in records()]
    monkeypatch.setattr(reference, "idct", idct_by_a_matrix)
    monkeypatch.setattr(versions, "pcm_of", lambda coded: events.to_audio(reference.decode_frame(coded, float)))
    assert all(versions.frame_event("fir", it).is_intact() for it in published)


def test_a_frame_that_was_published_in_single_precision_is_rescued_as_it_was() -> None:
    for record in records():
        audio = events.to_audio(reference.decode_frame(record.coded, np.float32))
        digest = bytes.fromhex(events.digest("1-a", record.seq, 1, (1,), 1, False, audio))
        assert versions.frame_event("fir", replace(record, digest=digest)).audio == audio
