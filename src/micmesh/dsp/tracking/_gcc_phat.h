/* `correlations` and `peaks` of gcc_phat.py, for as many cross-spectra at a time as a vector has lanes.
 *
 * Bin RUN * c + r is bin r of cell c. A row has one such bin of every cell of every slot, as (slot, cell). So a sum
 * over each cell's bins is a sum of rows. In the transform the lanes are the spectra, so that it needs no shuffles. */
#include "_numbers.h"

enum { QUARTER = BLOCK / 4, VECTORS = SLOTS * CELLS / LANES, PARTS = (CELLS + LANES - 1) / LANES }; /* of a row; a slot */
typedef Real Row[VECTORS];
typedef Complex Phasors[VECTORS];
typedef Phasors Beam[RUN];
typedef struct { float re[BINS], im[BINS]; } Spectrum; /* (bin of its cell, cell) */
typedef struct { float lag, height; } Peak;

#define ALIGNED __attribute__((aligned(CACHE_LINE)))
#define EACH_CELL(v, l, s, c) EACH(v, VECTORS) for (int l = 0, s, c; s = (v * LANES + l) / CELLS, c = (v * LANES + l) % CELLS, l < LANES; l++)
#define OTHER_SLOT(l) (l + CELLS) % LANES

static float cosines[BLOCK], sines[BLOCK];

__attribute__((constructor)) static void prepare_turns(void) {
    EACH(i, BLOCK) cosines[i] = cos(2 * M_PI * i / BLOCK), sines[i] = sin(2 * M_PI * i / BLOCK);
}

INLINE Complex turn(unsigned steps) { return (Complex){all(cosines[steps % BLOCK]), all(sines[steps % BLOCK])}; }
INLINE float lag_at(int index) { return index > BLOCK / 2 ? index - BLOCK : index; }

INLINE float chance(const Spectrum *cross) {
    Real sum = {0};
    BY_VECTOR(i, BINS) sum += power_of((Complex){load(cross->re + i), load(cross->im + i)});
    return sqrtf(total(sum) / 2) + 1e-6f;
}

/* Bin r of each cell, from the sums of a row's vectors. The widest vectors still hold two slots. */
INLINE void store_sums(Spectrum *cross, int r, const Complex *sums) {
    UNROLLED(p, PARTS) {
        Real re = sums[p].re, im = sums[p].im;
        if (LANES > CELLS) re += SHUFFLE(re, re, OTHER_SLOT), im += SHUFFLE(im, im, OTHER_SLOT);
        store_some(cross->re + r * CELLS + p * LANES, re, CELLS), store_some(cross->im + r * CELLS + p * LANES, im, CELLS);
    }
}

/* Bin r of each cell of their cross-spectrum. */
INLINE void cross_rows(const Phasors one, const Phasors other, Spectrum *cross, int r) {
    Complex sums[PARTS] = {0};
    UNROLLED(v, VECTORS) sums[v % PARTS] = plus_product(sums[v % PARTS], one[v], conjugate(other[v]));
    store_sums(cross, r, sums);
}

/* From numpy's (bin, slot). The second beam has each slot's next. */
INLINE void read_beam(const Pair *bins, Beam *beams) {
    EACH(late, 2) EACH(r, RUN) EACH_CELL(v, l, s, c) {
        const Pair bin = s + late < SLOTS ? bins[(RUN * c + r) * SLOTS + s + late] : (Pair){0};
        ((float *)&beams[late][r][v].re)[l] = bin.re, ((float *)&beams[late][r][v].im)[l] = bin.im;
    }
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
APART void correlate(const Spectrum *crosses, int count, Real *curves) {
    Complex bins[QUARTER + 1] ALIGNED = {0}, x[QUARTER + 1] ALIGNED;
    EACH(l, count) EACH(r, RUN) EACH(c, CELLS) {
        float *bin = (float *)(bins + FIRST_BIN + RUN * c + r);
        bin[l] = crosses[l].re[r * CELLS + c], bin[LANES + l] = crosses[l].im[r * CELLS + c];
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
    const float fraction = clipped((after - before) / larger(2 * (2 * at - before - after), 1e-12f), -0.5f, 0.5f);
    return (Peak){lag_at(best) + fraction, sign * (at + (after - before) * fraction / 4)};
}

/* Of each lane, when so much of `bonus` (lag) is added to its square. */
INLINE void find_peaks(const Real *curves, const float *bonus, Real amounts, Peak *peaks) {
    Real most[4], best[4] = {0}; /* of each quarter of the lags, so that no comparison waits for the last */
    UNROLLED(q, 4) most[q] = all(-1);
    EACH(i, QUARTER) UNROLLED(q, 4) {
        const int lag = q * QUARTER + i;
        const Real score = bonus ? curves[lag] * curves[lag] + amounts * bonus[lag] : curves[lag] * curves[lag];
        best[q] = choose(score > most[q], all(i), best[q]), most[q] = choose(score > most[q], score, most[q]);
    }
    EACH(l, LANES) {
        const int q = argmax((float[]){most[0][l], most[1][l], most[2][l], most[3][l]}, 4);
        const float places[] = {best[0][l], best[1][l], best[2][l], best[3][l]};
        peaks[l] = peak_at((const float *)curves + l, LANES, q * QUARTER + (int)places[q]);
    }
}
