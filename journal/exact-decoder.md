*Current.*

# A decoder that gives the same samples everywhere

The archive stores frames as the nodes coded them, and each frame's digest covers its 16-bit samples. If another
processor or a later library rounded one sample the other way, a sound frame would read as damaged.

The decoder had three such dependencies: scipy's FFT, the high-pass filter's response from `np.sin`, and the entropy
coder's probabilities from `np.exp`. The last was the worst. One probability that differs by 2⁻²⁴ makes a block undecodable.

| Option | For | Against |
|---|---|---|
| Double precision through scipy, as before | No work | Only makes a difference rare, and leaves the codebook to chance |
| An integer transform | Exact whatever the compiler does | Other samples than before, so frames in the keepers' logs would fail their digests. Not built |
| Strict single precision | Twice the lanes | The same. Not built |
| **Strict double precision, and a stored codebook** | Exact, and the samples stay as they were | Depends on one compiler flag |

`dsp/primitives/fourier.h` and `dsp/codec/decoder.h` use only sums, products and quotients, in the order written. Sines
come from Taylor's series, so there is no libm. No sum runs across a vector's lanes, so the width makes no difference.
`setup.py` turns fused multiply-add off for this module, and it refuses to build with `-ffast-math`. The bitstream is unchanged.

A fallback's high-pass filter was an FFT of 3,072 points. It changes only 15 bins, so those are now summed directly.

## Evidence

- 5,999 frames of development speech, half of them pairs, all gave the same 16-bit samples as the old decoder.
- `tests/stored/frames.txt` has 13 frames with digests from the old decoder: layers, pairs, clipping and near silence.
- Their samples *before* rounding are the same to the last bit with gcc at `-O0` and at `-O3 -march=native`, with clang,
  and under qemu as a Nehalem, a Cortex-A53 and an aarch64 with SVE. A test of the rounded samples alone would almost never fail.

## Time

Microseconds on warm caches, on a busy AMD EPYC virtual machine, the best of three passes:

| | Before | After |
|---|---|---|
| A frame to 16-bit samples | 29 | 13 |
| A pair | 79 | 28 |
| 24 signals | 274 | 269 |
| Coding a block to 320 bytes | 43 | 33 |
| Four sketches | 38 | 24 |
| Predicting the rest of a block | 879 | 15 |

A batch of signals gained nothing, since it already shared one FFT call. Most of what is left is the entropy coder, whose
1,024 steps each wait for the last. Decoding several blocks in step might hide that, and was not tried.

Version 0.3 decoded in single precision through scipy. `dsp/codec/reference.py` still does, for frames that it published.
