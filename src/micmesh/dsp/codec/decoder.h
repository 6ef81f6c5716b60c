/* From coded bytes to samples. reference.py says the same in numpy.
 *
 * Stored frames must decode to the same samples for ever, so no operation here may change, nor their order: see
 * fourier.h. tests/stored/frames.txt holds it to that. */
#include "../primitives/fourier.h"
#include "entropy.h"

enum { STEPS = 128, LAYERED = STEPS, PAIR_MARK = 255, PAIR_HEADER = 3, COARSER = 32, FULL_SCALE = 32768 };
enum { RUMBLE_BINS = 15, STRIDE = 16, STRIDES = 3 * BLOCK / STRIDE }; /* of the high-pass filter's three blocks */

static Book book;
static double steps[STEPS], rumble_shares[RUMBLE_BINS];
static double lane_cosines[RUMBLE_BINS][STRIDE], lane_sines[RUMBLE_BINS][STRIDE];
static Phasor stride_turns[STRIDES];

static void prepare_decoder(void) {
    static const double quarter_octaves[] = {1, 0x1.306fe0a31b715p0, 0x1.6a09e667f3bcdp0, 0x1.ae89f995ad3adp0};
    prepare_transforms();
    EACH(i, STEPS) steps[i] = quarter_octaves[i % 4] * (1u << i / 4) * 0x1p-24;
    EACH(i, STRIDES) stride_turns[i] = phasor(i, STRIDES);
    EACH(k, RUMBLE_BINS) {
        const double root = k < 8 ? 0 : phasor(125 * k - 960, 3360).im; /* a quarter turn from 40 to 75 Hz */
        rumble_shares[k] = (1.0 - (float)(root * root)) * (k ? 2 : 1) / (3 * BLOCK);
        EACH(i, STRIDE) lane_cosines[k][i] = phasor(k * i, 3 * BLOCK).re, lane_sines[k][i] = phasor(k * i, 3 * BLOCK).im;
    }
}

static int unpack_words(const uint8_t *packed, long size, float step, float *spectrum) {
    Stack stack;
    if (size % 4 || size > (long)sizeof stack.words) return 0;
    stack.state = 0, stack.height = size / 4;
    memcpy(stack.words, packed, size);
    return pop_block(&stack, &book, step, spectrum);
}

/* These return whether the bytes could have come from the encoder. */
static int decode_block(const uint8_t *coded, long size, double *block) {
    float spectrum[BLOCK], rough[BLOCK];
    if (!size) return memset(block, 0, sizeof(double[BLOCK])), 1;
    const float step = steps[coded[0] % LAYERED];
    if (coded[0] < LAYERED) {
        if (!unpack_words(coded + 1, size - 1, step, spectrum)) return 0;
    } else {
        if (coded[0] == PAIR_MARK || size < 2) return 0;
        const long cut = 2 + 4 * coded[1] < size ? 2 + 4 * coded[1] : size;
        if (!unpack_words(coded + 2, cut - 2, COARSER, rough) || !unpack_words(coded + cut, size - cut, 1, spectrum)) return 0;
        EACH(i, BLOCK) spectrum[i] = (spectrum[i] + rough[i]) * step;
    }
    idct(spectrum, block);
    return 1;
}

/* The middle of two blocks, less its rumble. The blocks are mirrored at both ends to make three. So few of their bins
 * are rumble that summing each costs less than an FFT. */
PER_CPU void pass_through(const double *restrict blocks, double *restrict frame) {
    double folds[2][3 * HALF], rumble[BLOCK] = {0}; /* an even bin needs only the sum of the two halves */
    EACH(i, HALF) folds[0][i] = blocks[HALF - 1 - i], folds[1][BLOCK + i] = blocks[2 * BLOCK - 1 - i];
    EACH(i, BLOCK) folds[0][HALF + i] = blocks[i], folds[1][i] = blocks[BLOCK + i];
    EACH(i, 3 * HALF) {
        const double early = folds[0][i], late = folds[1][i];
        folds[0][i] = early + late, folds[1][i] = early - late;
    }
    EACH(k, RUMBLE_BINS) {
        const double *cosines = lane_cosines[k], *sines = lane_sines[k];
        double a[STRIDE] = {0}, b[STRIDE] = {0}, re = 0, im = 0;
        for (int row = 0, at = 0; row < STRIDES / 2; row++, at += at + k < STRIDES ? k : k - STRIDES) {
            const double *x = folds[k % 2] + row * STRIDE;
            _Pragma("GCC unroll 4") EACH(i, STRIDE) a[i] += x[i] * stride_turns[at].re, b[i] += x[i] * stride_turns[at].im;
        }
        EACH(i, STRIDE) re += a[i] * cosines[i] - b[i] * sines[i];
        EACH(i, STRIDE) im += b[i] * cosines[i] + a[i] * sines[i];
        EACH(i, STRIDE) a[i] = (re * cosines[i] + im * sines[i]) * rumble_shares[k];
        EACH(i, STRIDE) b[i] = (im * cosines[i] - re * sines[i]) * rumble_shares[k];
        EACH(row, BLOCK / STRIDE) {
            const Phasor turn = stride_turns[k * (BLOCK / STRIDE + row) % STRIDES];
            _Pragma("GCC unroll 4") EACH(i, STRIDE) rumble[row * STRIDE + i] += a[i] * turn.re + b[i] * turn.im;
        }
    }
    EACH(i, BLOCK) frame[i] = blocks[HALF + i] - rumble[i];
}

static int decode_frame(const uint8_t *coded, long size, double *frame) {
    double blocks[2 * BLOCK];
    if (size < PAIR_HEADER || coded[0] != PAIR_MARK) return decode_block(coded, size, frame);
    const long stated = PAIR_HEADER + (coded[1] << 8 | coded[2]), cut = stated < size ? stated : size;
    if (!decode_block(coded + PAIR_HEADER, cut - PAIR_HEADER, blocks) || !decode_block(coded + cut, size - cut, blocks + BLOCK)) return 0;
    pass_through(blocks, frame);
    return 1;
}

/* Returns whether any sample is not 0. */
PER_CPU int round_to_pcm(const double *restrict frame, int16_t *restrict pcm) {
    int any = 0;
    EACH(i, BLOCK) {
        float level = (float)frame[i] * FULL_SCALE;
        level = level > -FULL_SCALE ? level : -FULL_SCALE, level = level < FULL_SCALE - 1 ? level : FULL_SCALE - 1;
        any |= pcm[i] = (int)rintf(level);
    }
    return any != 0;
}
