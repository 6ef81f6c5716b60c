/* `correlations` and `peaks` of gcc_phat.py, for eight cross-spectra at a time.
 *
 * A spectrum is RUN vectors, whose lanes are the cells: bin RUN * c + r is lane c of vector r. So a sum over each
 * cell's bins is a sum of vectors. In the transform the lanes are the eight spectra, so that it needs no shuffles. */
#include "_arrays.h"

typedef float Real __attribute__((vector_size(4 * CELLS), aligned(4), may_alias));
typedef int32_t Bits __attribute__((vector_size(4 * CELLS), aligned(4), may_alias));
typedef struct { Real re, im; } Complex;
typedef Complex Spectrum[RUN];
typedef Complex Beam[RUN][SLOTS];
typedef struct { float lag, height; } Peak;
enum { QUARTER = BLOCK / 4 };

#define LANEWISE(expression) ({ Real lanes; EACH(l, CELLS) lanes[l] = expression; lanes; })

static float cosines[BLOCK], sines[BLOCK];

static void prepare_turns(void) {
    EACH(i, BLOCK) cosines[i] = cos(2 * M_PI * i / BLOCK), sines[i] = sin(2 * M_PI * i / BLOCK);
}

INLINE Real all(float value) { return value - (Real){0}; }
INLINE Real chosen(Bits mask, Real yes, Real no) { return (Real)((mask & (Bits)yes) | (~mask & (Bits)no)); }
INLINE Real at_least(Real value, float least) { return chosen(value > least, value, all(least)); }
INLINE float total(Real v) { return ((v[0] + v[4]) + (v[1] + v[5])) + ((v[2] + v[6]) + (v[3] + v[7])); }
INLINE Real power_of(Complex a) { return a.re * a.re + a.im * a.im; }
INLINE Complex conjugate(Complex a) { return (Complex){a.re, -a.im}; }
INLINE Complex scaled(Complex a, Real by) { return (Complex){a.re * by, a.im * by}; }
INLINE Complex plus(Complex a, Complex b) { return (Complex){a.re + b.re, a.im + b.im}; }
INLINE Complex minus(Complex a, Complex b) { return (Complex){a.re - b.re, a.im - b.im}; }
INLINE Complex product(Complex a, Complex b) { return (Complex){a.re * b.re - a.im * b.im, a.re * b.im + a.im * b.re}; }
INLINE Complex turn(unsigned steps) { return (Complex){all(cosines[steps % BLOCK]), all(sines[steps % BLOCK])}; }
INLINE float lag_at(int index) { return index > BLOCK / 2 ? index - BLOCK : index; }

INLINE Real root(Real value) {
    float lanes[CELLS];
    *(Real *)lanes = value;
    _Pragma("GCC unroll 1") EACH(l, CELLS) lanes[l] = sqrtf(lanes[l]); /* unrolled, it is not made one instruction */
    return *(Real *)lanes;
}

INLINE Complex plus_product(Complex sum, Complex a, Complex b) {
    return (Complex){sum.re + a.re * b.re - a.im * b.im, sum.im + a.re * b.im + a.im * b.re};
}

INLINE float chance(const Spectrum cross) {
    Real sum = {0};
    EACH(r, RUN) sum += power_of(cross[r]);
    return sqrtf(total(sum) / 2) + 1e-6f;
}

/* From numpy's (bin, slot). */
INLINE void read_beam(const float (*pairs)[SLOTS][2], Beam beam) {
    EACH(r, RUN) EACH(s, SLOTS)
        beam[r][s] = (Complex){LANEWISE(pairs[RUN * l + r][s][0]), LANEWISE(pairs[RUN * l + r][s][1])};
}

/* An inverse transform of QUARTER points, by radix 4. The digits of each result's place are reversed. */
INLINE void transform(Complex *x) {
    for (int span = QUARTER / 4; span; span /= 4) EACH(k, span) {
        const int steps = k * (QUARTER / span);
        const Complex once = turn(steps), twice = turn(2 * steps), thrice = turn(3 * steps);
        for (Complex *p = x + k; p < x + QUARTER; p += 4 * span) {
            const Complex a = plus(p[0], p[2 * span]), b = minus(p[0], p[2 * span]), c = plus(p[span], p[3 * span]);
            const Complex d = {p[3 * span].im - p[span].im, p[span].re - p[3 * span].re};
            p[0] = plus(a, c), p[span] = product(plus(b, d), once);
            p[2 * span] = product(minus(a, c), twice), p[3 * span] = product(minus(b, d), thrice);
        }
    }
}

/* Lane l of `curves` is the correlation of spectrum l, if there are so many.
 *
 * All bins lie in the lowest quarter, so every fourth lag is a transform of QUARTER points. Only real parts are wanted,
 * so one transform does two of those four. */
INLINE void correlate(const Spectrum *crosses, int count, Real *curves) {
    Complex bins[QUARTER + 1] __attribute__((aligned(64))) = {0}, x[QUARTER + 1] __attribute__((aligned(64)));
    EACH(l, count < CELLS ? count : CELLS) EACH(r, RUN) EACH(c, CELLS) {
        float *bin = (float *)(bins + FIRST_BIN + RUN * c + r);
        bin[l] = crosses[l][r].re[c], bin[CELLS + l] = crosses[l][r].im[c];
    }
    for (int first = 0; first < 4; first += 2) {
        EACH(k, QUARTER / 2 + 1) {
            Complex even[2];
            UNROLLED(i, 2) {
                const Complex mirrored = conjugate(product(bins[QUARTER - k], turn((QUARTER - k) * (first + i))));
                even[i] = scaled(plus_product(mirrored, bins[k], turn(k * (first + i))), all(0.5f));
            }
            x[k] = (Complex){even[0].re - even[1].im, even[0].im + even[1].re};
            x[QUARTER - k] = (Complex){even[0].re + even[1].im, even[1].re - even[0].im};
        }
        transform(x);
        EACH(k, QUARTER) {
            const int lag = 4 * (k << 6 & 192) + 4 * (k << 2 & 48) + 4 * (k >> 2 & 12) + 4 * (k >> 6) + first;
            curves[lag] = x[k].re, curves[lag + 1] = x[k].im;
        }
    }
}

/* By a parabola through the curve's three values around `best`. */
INLINE Peak peak_at(const float *curve, int stride, int best) {
    const float sign = (curve[best * stride] > 0) - (curve[best * stride] < 0), at = sign * curve[best * stride];
    const float before = sign * curve[(best + BLOCK - 1) % BLOCK * stride];
    const float after = sign * curve[(best + 1) % BLOCK * stride];
    const float fraction = clipped((after - before) / greater(2 * (2 * at - before - after), 1e-12f), -0.5f, 0.5f);
    return (Peak){lag_at(best) + fraction, sign * (at + (after - before) * fraction / 4)};
}

/* Of each lane, when so much of `bonus` (lag) is added to its square. */
INLINE void find_peaks(const Real *curves, const float *bonus, Real amounts, Peak *peaks) {
    Real most[4], best[4] = {0}; /* of each quarter of the lags, so that no comparison waits for the last */
    UNROLLED(q, 4) most[q] = all(-1);
    EACH(i, QUARTER) UNROLLED(q, 4) {
        const int lag = q * QUARTER + i;
        const Real score = bonus ? curves[lag] * curves[lag] + amounts * bonus[lag] : curves[lag] * curves[lag];
        best[q] = chosen(score > most[q], all(i), best[q]), most[q] = chosen(score > most[q], score, most[q]);
    }
    EACH(l, CELLS) {
        const int q = argmax((float[]){most[0][l], most[1][l], most[2][l], most[3][l]}, 4);
        const float places[] = {best[0][l], best[1][l], best[2][l], best[3][l]};
        peaks[l] = peak_at((const float *)curves + l, CELLS, q * QUARTER + (int)places[q]);
    }
}
