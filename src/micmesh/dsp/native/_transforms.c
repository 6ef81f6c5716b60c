/* The kernels of transforms.py. A real transform is a complex one of half the size, on the even and odd samples. */
#include "_kernel.h"

enum { LEAST_SIZE = 32, MOST_BITS = 11, MOST_SIZE = 1 << MOST_BITS };
static Pair roots[MOST_SIZE]; /* of unity, clockwise */
static uint16_t reversed[MOST_SIZE];

/* Call it with the interpreter's lock. */
static void fill_tables(void) {
    if (!roots[0].re) EACH(k, MOST_SIZE) {
        roots[k] = (Pair){cos(2 * M_PI * k / MOST_SIZE), -sin(2 * M_PI * k / MOST_SIZE)};
        reversed[k] = reversed[k / 2] / 2 + k % 2 * MOST_SIZE / 2;
    }
}

INLINE Complex root_at(int index) { return (Complex){all(roots[index].re), all(roots[index].im)}; }

INLINE void transpose(Real rows[LANES]) {
    UNROLLED(round, __builtin_ctz(LANES)) {
        Real before[LANES];
        UNROLLED(i, LANES) before[i] = rows[i];
        UNROLLED(i, LANES / 2) {
            rows[i] = evens(before[2 * i], before[2 * i + 1]);
            rows[i + LANES / 2] = odds(before[2 * i], before[2 * i + 1]);
        }
    }
}

/* In place, by decimation in frequency, two stages at a time. The results are in bit-reversed order. */
static void transform(Complex *x, int size) {
    if (size == 2) {
        const Complex first = x[0];
        x[0] = plus(first, x[1]), x[1] = minus(first, x[1]);
        return;
    }
    const int quarter = size / 4, step = MOST_SIZE >> __builtin_ctz(size);
    EACH(k, quarter) {
        Complex *a = x + k, *b = a + quarter, *c = b + quarter, *d = c + quarter;
        const Complex even = plus(*a, *c), odd = plus(*b, *d), across = minus(*a, *c), turned = {b->im - d->im, d->re - b->re};
        *a = plus(even, odd), *b = product(minus(even, odd), root_at(2 * k * step));
        *c = product(plus(across, turned), root_at(k * step)), *d = product(minus(across, turned), root_at(3 * k * step));
    }
    if (quarter > 1) EACH(part, 4) transform(x + part * quarter, quarter);
}

/* Twice a bin of the real transform, from that bin of the complex one and its mirror. It also undoes that. */
INLINE Complex untangle(Complex bin, Complex mirror, Complex root) {
    const Complex odd = minus(bin, conjugate(mirror));
    return plus_product(plus(bin, conjugate(mirror)), (Complex){odd.im, -odd.re}, root);
}

KERNEL(analyse) {
    const Py_buffer *sounds = STRIDED(float, "st");
    const float *window = READ(float, "w");
    const int size = N('w'), half = size / 2, hop = INTEGER(1, INT_MAX), first = INTEGER(0, half);
    const int bins = N('b') = INTEGER(0, half - first), frames = N('f') = (N('t') - size) / hop + 1;
    REQUIRE(size >= LEAST_SIZE && MOST_SIZE % size == 0 && N('t') >= size && bins % 8 == 0 && sounds->strides[1] == sizeof(float));
    Pair *spectra = RESULT(Pair, "sfb");
    Complex *x = SCRATCH(Complex, half);
    fill_tables();
    BEGIN;
    const int step = MOST_SIZE / size, count = N('s') * frames;
    BY_VECTOR(signal, count) {
        const float *from[LANES];
        Real rows[LANES];
        EACH(l, LANES) {
            const int index = lesser(signal + l, count - 1);
            from[l] = (const float *)((char *)sounds->buf + index / frames * sounds->strides[0]) + index % frames * hop;
        }
        BY_VECTOR(t, size) {
            UNROLLED(l, LANES) rows[l] = load(from[l] + t) * (load(window + t) / 2);
            transpose(rows);
            UNROLLED(l, LANES) ((Real *)x)[t + l] = rows[l];
        }
        transform(x, half);
        for (int b = 0; b < bins; b += LANES / 2) {
            UNROLLED(i, LANES / 2) {
                const int k = (first + b + i) * step;
                const Complex bin = untangle(x[reversed[2 * k]], x[reversed[-2 * k & (MOST_SIZE - 1)]], root_at(k));
                rows[2 * i] = bin.re, rows[2 * i + 1] = bin.im;
            }
            transpose(rows);
            UNROLLED(l, LANES) if (signal + l < count) store((float *)(spectra + (signal + l) * bins + b), rows[l]);
        }
    }
}

/* The inverse is the conjugate of the transform of the conjugate. */
KERNEL(synthesise) {
    const Pair *spectra = READ(Pair, "sb");
    const float *window = READ(float, "w");
    const int count = N('s'), bins = N('b'), length = N('w'), size = INTEGER(LEAST_SIZE, MOST_SIZE), half = size / 2;
    const int first = INTEGER(0, half - bins), step = MOST_SIZE / size;
    REQUIRE(MOST_SIZE % size == 0 && bins % 8 == 0 && length % 16 == 0 && length <= size);
    float *sounds = RESULT(float, "sw");
    Complex *x = SCRATCH(Complex, half + 1);
    fill_tables();
    BEGIN;
    BY_VECTOR(signal, count) {
        Real rows[LANES];
        memset(x, 0, sizeof *x * first), memset(x + first + bins, 0, sizeof *x * (half + 1 - first - bins));
        for (int b = 0; b < bins; b += LANES / 2) {
            UNROLLED(l, LANES) rows[l] = load((const float *)(spectra + lesser(signal + l, count - 1) * bins + b));
            transpose(rows);
            UNROLLED(i, LANES / 2) x[first + b + i] = (Complex){rows[2 * i], -rows[2 * i + 1]};
        }
        x[0].im = all(0);
        EACH(k, half / 2 + 1) {
            const Complex bin = x[k], mirror = x[half - k];
            x[k] = untangle(bin, mirror, root_at(k * step)), x[half - k] = untangle(mirror, bin, root_at((half - k) * step));
        }
        transform(x, half);
        BY_VECTOR(t, length) {
            UNROLLED(i, LANES / 2) {
                const Complex samples = x[reversed[(size - length + t + 2 * i) * step]];
                rows[2 * i] = samples.re, rows[2 * i + 1] = -samples.im;
            }
            transpose(rows);
            const Real gain = load(window + t) * (1.f / size);
            UNROLLED(l, LANES) if (signal + l < count) store(sounds + (signal + l) * length + t, rows[l] * gain);
        }
    }
}

KERNELS(METHOD(analyse), METHOD(synthesise))
