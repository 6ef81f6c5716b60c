/* The FFT and the DCT of one block, with the same result to the last bit on every processor.
 *
 * The archive stores coded frames under the digest of their samples, so this arithmetic is part of the stored format.
 * It uses only IEEE 754 sums, products and quotients of doubles, in the order written: no libm, and no fused
 * multiply-add (see setup.py). Vectors of any width then agree, since no sum runs across their lanes. */
#include <float.h>
#include <math.h>
#include <stdint.h>
#include <string.h>

#if defined(__FAST_MATH__) || FLT_EVAL_METHOD == 1 || FLT_EVAL_METHOD == 2
#error "the codec needs strict IEEE 754 arithmetic"
#endif

#pragma GCC diagnostic ignored "-Wunused-function" /* not every module needs every transform */
#define EACH(i, n) for (int i = 0; i < (n); i++)
#define INLINE static inline __attribute__((always_inline))
#if defined(__x86_64__) && defined(__GLIBC__)
#define PER_CPU static __attribute__((target_clones("avx2", "default")))
#else
#define PER_CPU static
#endif

enum { BLOCK = 1024, HALF = BLOCK / 2, ROWS = 32, COLUMNS = HALF / ROWS };
#define ROOT_HALF 0x1.6a09e667f3bcdp-1

typedef struct { double re, im; } Phasor;
typedef struct { _Alignas(32) double re[HALF + 4], im[HALF + 4]; } Spectrum; /* bins 0 to HALF */

static Phasor row_turns[ROWS / 2];
static Spectrum twists, turns, quarter_turns;
static uint8_t reversed[ROWS];

/* The cosine and sine of part / whole of a turn, by Taylor's series. */
static Phasor phasor(int part, int whole) {
    const double angle = 0x1.921fb54442d18p0 * (4 * part % whole) / whole;
    double cosine = 1, sine = 1;
    for (int n = 24; n; n -= 2) {
        cosine = 1 - cosine * angle * angle / (n * (n - 1));
        sine = 1 - sine * angle * angle / (n * (n + 1));
    }
    Phasor it = {cosine, sine * angle};
    EACH(quadrant, 4 * part / whole % 4) it = (Phasor){-it.im, it.re};
    return it;
}

static void set_clockwise(Spectrum *table, int at, int part, int whole) {
    const Phasor it = phasor(part, whole);
    table->re[at] = it.re, table->im[at] = -it.im;
}

static void prepare_transforms(void) {
    EACH(i, ROWS / 2) row_turns[i] = phasor(ROWS - i, ROWS);
    EACH(i, ROWS) EACH(bit, 5) reversed[i] |= (i >> bit & 1) << (4 - bit);
    EACH(column, COLUMNS) EACH(row, ROWS) set_clockwise(&twists, column * ROWS + row, column * row, HALF);
    EACH(k, HALF + 1) set_clockwise(&turns, k, k, BLOCK), set_clockwise(&quarter_turns, k, k, 4 * BLOCK);
}

INLINE void butterflies(double *restrict re, double *restrict im, double *restrict far_re, double *restrict far_im,
                        Phasor turn, int count) {
    EACH(i, count) {
        const double a = re[i] - far_re[i], b = im[i] - far_im[i];
        re[i] += far_re[i], im[i] += far_im[i];
        far_re[i] = a * turn.re - b * turn.im, far_im[i] = a * turn.im + b * turn.re;
    }
}

/* Transforms each column of a matrix in place. The rows come out in bit-reversed order. */
INLINE void fft_down(Spectrum *x, int rows, int width) {
    for (int span = rows / 2; span; span /= 2) for (int first = 0; first < rows; first += 2 * span) EACH(i, span) {
        const int near = (first + i) * width, far = near + span * width;
        butterflies(x->re + near, x->im + near, x->re + far, x->im + far, row_turns[i * (ROWS / 2 / span)], width);
    }
}

/* Of HALF complex numbers in place, by Bailey's four steps. */
PER_CPU void fft(Spectrum *restrict x) {
    Spectrum y;
    fft_down(x, ROWS, COLUMNS);
    EACH(row, ROWS) EACH(column, COLUMNS) {
        const int from = reversed[row] * COLUMNS + column, to = column * ROWS + row;
        y.re[to] = x->re[from], y.im[to] = x->im[from];
    }
    EACH(i, HALF) {
        const double a = y.re[i], b = y.im[i];
        y.re[i] = a * twists.re[i] - b * twists.im[i], y.im[i] = a * twists.im[i] + b * twists.re[i];
    }
    fft_down(&y, COLUMNS, ROWS);
    EACH(row, COLUMNS) {
        memcpy(x->re + row * ROWS, y.re + reversed[2 * row] * ROWS, sizeof(double[ROWS]));
        memcpy(x->im + row * ROWS, y.im + reversed[2 * row] * ROWS, sizeof(double[ROWS]));
    }
}

/* `pairs` has a block's even samples as its real parts and the odd ones as its imaginary parts. It is overwritten. */
PER_CPU void rfft(Spectrum *restrict pairs, Spectrum *restrict out) {
    fft(pairs);
    double *re = pairs->re, *im = pairs->im;
    re[HALF] = re[0], im[HALF] = im[0];
    EACH(k, HALF + 1) {
        const double a = im[k] + im[HALF - k], b = re[HALF - k] - re[k];
        out->re[k] = (re[k] + re[HALF - k] + a * turns.re[k] - b * turns.im[k]) / 2;
        out->im[k] = (im[k] - im[HALF - k] + a * turns.im[k] + b * turns.re[k]) / 2;
    }
}

PER_CPU void irfft(const Spectrum *restrict in, Spectrum *restrict pairs) {
    const double *re = in->re, *im = in->im;
    EACH(k, HALF) {
        const double a = re[k] - re[HALF - k], b = im[k] + im[HALF - k];
        pairs->re[k] = (re[k] + re[HALF - k] - b * turns.re[k] + a * turns.im[k]) / BLOCK;
        pairs->im[k] = (im[HALF - k] - im[k] - a * turns.re[k] - b * turns.im[k]) / BLOCK;
    }
    fft(pairs);
    EACH(i, HALF) pairs->im[i] = -pairs->im[i];
}

/* Orthonormal DCT-II, by Makhoul's reordering (1980). */
PER_CPU void dct(const float *restrict block, float *restrict out) {
    Spectrum pairs, x;
    EACH(i, HALF / 2) {
        pairs.re[i] = block[4 * i], pairs.im[i] = block[4 * i + 2];
        pairs.im[HALF - 1 - i] = block[4 * i + 1], pairs.re[HALF - 1 - i] = block[4 * i + 3];
    }
    rfft(&pairs, &x);
    const double *re = quarter_turns.re, *im = quarter_turns.im, scale = ROOT_HALF / 16;
    for (int k = 1; k < HALF; k++) out[BLOCK - k] = -(x.re[k] * im[k] + x.im[k] * re[k]) * scale;
    for (int k = 1; k <= HALF; k++) out[k] = (x.re[k] * re[k] - x.im[k] * im[k]) * scale;
    out[0] = x.re[0] / 32;
}

PER_CPU void idct(const float *restrict in, double *restrict block) {
    Spectrum pairs, x;
    const double *re = quarter_turns.re, *im = quarter_turns.im, scale = 32 * ROOT_HALF;
    x.re[0] = 32.0 * in[0], x.im[0] = 0;
    for (int k = 1; k <= HALF; k++) {
        const double a = in[k] * scale, b = in[BLOCK - k] * scale;
        x.re[k] = a * re[k] - b * im[k], x.im[k] = -(b * re[k] + a * im[k]);
    }
    irfft(&x, &pairs);
    EACH(i, HALF / 2) {
        block[4 * i] = pairs.re[i], block[4 * i + 2] = pairs.im[i];
        block[4 * i + 1] = pairs.im[HALF - 1 - i], block[4 * i + 3] = pairs.re[HALF - 1 - i];
    }
}
