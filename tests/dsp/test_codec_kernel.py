"""The native codec and sketch match their numpy references, and stored frames decode alike on every processor."""

import base64
import hashlib
import shutil
import subprocess
from pathlib import Path

import numpy as np
import pytest

from micmesh.dsp import codec
from micmesh.dsp.codec import _codec, reference
from micmesh.dsp.codec.codebook import book
from micmesh.dsp.codec.framing import decode_frame, pair, passthrough_frame
from micmesh.dsp.codec.pcm import pcm_of
from micmesh.dsp.primitives.fft import dct
from micmesh.dsp.tracking.sketch import reference_sketch, sketch
from tests.dsp.test_codec import voice_like

# Never make these anew: archives hold frames like them.
LINES = map(str.split, (Path(__file__).parents[1] / "stored/frames.txt").read_text().splitlines())
STORED = {name: (base64.b64decode(coded), digest) for name, digest, coded in LINES}
BOOK_DIGEST = "5ef086f64f19674d1b11baa8491e06b2c5b649e71500662f7d2055b9d2d5be4e"
UNROUNDED_DIGEST = "a73ed1921acd93db6fa1eb8ea46b6d6fdd27af39570270471324e9b858202179"

HUM = np.sin(0.02 * np.arange(1024, dtype=np.float32))
BLOCKS = np.array([voice_like(it, seed) + seed % 3 * HUM / 9 for seed, it in enumerate(np.geomspace(1e-5, 0.5, 60))])

# Writes each frame before and after rounding, since a last bit that differs would hardly ever change a sample.
PROGRAM = """
#include <stdio.h>
#include "decoder.h"
int main(void) {
    uint8_t coded[65536]; uint16_t size; double exact[BLOCK]; int16_t pcm[BLOCK];
    prepare_decoder();
    if (!fread(&book, sizeof book, 1, stdin)) return 1;
    while (fread(&size, 2, 1, stdin) && fread(coded, size, 1, stdin) && decode_frame(coded, size, exact))
        round_to_pcm(exact, pcm), fwrite(exact, sizeof exact, 1, stdout), fwrite(pcm, sizeof pcm, 1, stdout);
}
"""


def test_stored_frames_decode_to_the_samples_that_they_always_had():
    assert hashlib.sha256(book()).hexdigest() == BOOK_DIGEST
    assert not [name for name, (coded, digest) in STORED.items() if hashlib.sha256(pcm_of(coded)).hexdigest() != digest]


@pytest.mark.slow
@pytest.mark.parametrize(
    ("compiler", "emulator"),
    [
        ("cc -O0", ""),
        ("cc -O3 -march=native", ""),
        ("clang -O3 -march=native", ""),
        ("x86_64-linux-gnu-gcc -O3 -static", "qemu-x86_64 -cpu Nehalem"),
        ("aarch64-linux-gnu-gcc -O3 -static", "qemu-aarch64 -cpu cortex-a53"),
        ("aarch64-linux-gnu-gcc -O3 -static -march=armv8.4-a+sve", "qemu-aarch64 -cpu max"),
    ],
)
def test_every_processor_decodes_to_the_same_last_bit(compiler, emulator, tmp_path):
    if not all(shutil.which(it.split()[0]) for it in (compiler, emulator) if it):
        pytest.skip("that compiler or emulator is not installed")
    (source := tmp_path / "decode.c").write_text(PROGRAM)
    flags = ["-ffp-contract=off", "-fno-math-errno", "-fno-trapping-math", f"-I{Path(codec.__file__).parent}"]
    subprocess.run([*compiler.split(), *flags, source, "-lm", "-o", tmp_path / "decode"], check=True)
    frames = book().tobytes() + b"".join(len(coded).to_bytes(2, "little") + coded for coded, _ in STORED.values())
    decoded = subprocess.check_output([*emulator.split(), tmp_path / "decode"], input=frames)
    assert hashlib.sha256(decoded).hexdigest() == UNROUNDED_DIGEST
    assert len(decoded) == 10 * 1024 * len(STORED) and all(pcm_of(coded) in decoded for coded, _ in STORED.values())


@pytest.mark.parametrize("target_bytes", [200, 320, codec.MAX_BYTES])
def test_both_choose_the_same_step_and_all_but_the_same_levels(target_bytes):
    for block in BLOCKS:
        native, plain = (it.encode(block, 3e-5, target_bytes) for it in (codec, reference))
        assert native[0] == plain[0]
        assert np.square(codec.decode(native) - codec.decode(plain)).sum() < 9 * codec.step_of(plain) ** 2


def test_both_measure_and_decode_alike():
    for earlier, later in zip(BLOCKS, BLOCKS[::-1], strict=True):
        assert _codec.in_band_rms(later) == pytest.approx(reference.in_band_rms(later), rel=1e-4)
        assert _codec.quieter_half_rms(later) == pytest.approx(reference.quieter_half_rms(dct(later)), rel=1e-4)
        assert abs(passthrough_frame(earlier, later) - reference.passthrough_frame(earlier, later)).max() < 2e-6
        blocks = codec.encode(earlier, 3e-5), codec.encode(later, 1e-3, 320)
        for coded in (*blocks, pair(*blocks)):
            np.testing.assert_allclose(decode_frame(coded), reference.decode_frame(coded, float), 2e-7, 1e-14)


def test_both_refuse_the_same_damaged_frames():
    def is_refused(decode, *arguments):
        try:
            return not np.isfinite(decode(*arguments)).all()
        except ValueError:
            return True

    whole = [STORED[name][0] for name in ("layers", "pair-of-layers")]
    damaged = [it[:size] for it in whole for size in range(len(it))]
    damaged += [it[:at] + bytes([byte]) + it[at + 1 :] for it in whole for at in range(5) for byte in range(256)]
    verdicts = [is_refused(decode_frame, it) for it in damaged]
    assert verdicts == [is_refused(reference.decode_frame, it, float) for it in damaged] and len({*verdicts}) == 2


def test_both_sketch_alike():
    native, plain = (np.frombuffer(b"".join(it(BLOCKS)), np.uint8) for it in (sketch, reference_sketch))
    assert np.mean(native != plain) < 0.002
    assert sketch(0 * BLOCKS[:1])[0][48:] == reference_sketch(0 * BLOCKS[:1])[0][48:]
