/* The kernels of learning.py. */
#include "_parts.h"

#define LONG_KEEP 0.995f
#define SHORT_KEEP 0.88f
#define LOADING 1.5e-4f
#define SHORT_LOADING 5e-5f
#define RATE 0.9f
#define BOUND 4.f
enum { FIRST_COMPARED = 32, COMPARED = 32 };

INLINE Bits word_of(Complex coherence) { return (Bits)((Unsigned)rounded(coherence.im) << 16) | (rounded(coherence.re) & 0xffff); }

/* Stores a LONG, scaled to 1 at its reference. */
INLINE void store_long(const Band *band, int source, int tile, const Block *lower, Real *gains) {
    Bits *scm = scm_of(band, source, LONG, tile);
    Real level = {0};
    EACH(i, band->mic_count) level += anchor(band, source, i) * ENTRY(lower, i, i).re;
    const Real scale = 1 / root(level);
    EACH(i, band->mic_count) {
        const Real amplitude = root(ENTRY(lower, i, i).re), own = (gains[i] = 1 / amplitude) * (FULL_COHERENCE * (1 - LOADING));
        EACH(j, i) {
            const Complex c = scaled(ENTRY(lower, i, j), own * gains[j]);
            scm[LOWER(i, j)] = word_of((Complex){clip(c.re, -FULL_COHERENCE, FULL_COHERENCE), clip(c.im, -FULL_COHERENCE, FULL_COHERENCE)});
        }
        scm[LOWER(i, i)] = (Bits)(amplitude * scale);
    }
}

/* Adds an image to a SHORT, and the weighted precision to what is gathered. The next tile's are fetched meanwhile. */
APART void add_frame(Bits *scm, Complex *gathered, const Complex *precision, Real weight, int m, Complex *image, Real *kept) {
    const int entries = LOWER(m + m % 2, 0);
    EACH(i, m) {
        const Real before = amplitude_of(scm, i) * sqrtf(SHORT_KEEP), after = root(before * before + power_of(image[i]) + 1e-30f);
        const Real scale = (1 - SHORT_LOADING / 2) / after;
        scm[LOWER(i, i)] = (Bits)after, kept[i] = before * scale, image[i] = scaled(image[i], scale * sqrtf(FULL_COHERENCE));
    }
    EACH(i, m) {
        const Complex left = image[i];
        const Real own = kept[i];
        EACH(j, i + 1) {
            const int e = LOWER(i, j);
            __builtin_prefetch(scm + entries + e, 1, 2);
            __builtin_prefetch(&gathered[entries + e].re, 1, 2), __builtin_prefetch(&gathered[entries + e].im, 1, 2);
            gathered[e] = plus(gathered[e], scaled(precision[e], weight));
            if (j < i) scm[e] = word_of(plus_product(scaled(coherence_of(scm[e]), own * kept[j]), left, conjugate(image[j])));
        }
    }
}

KERNEL(gather) {
    const float *amplitude = READ(float, "B");
    const Pair *whitened = READ(Pair, "MB");
    const Band band = take_band(call);
    Complex *sums = (Complex *)CHANGE(float, "P2te2l");
    const Index *sources = INDICES("c", N('S'));
    const float *power = READ(float, "3cB"), *observed = READ(float, "3cB"), *expected = READ(float, "3cB");
    const Index *rows = INDICES("r", N('c'));
    const Pair *images = READ(Pair, "rmb");
    const int count = N('c'), m = band.mic_count, entries = band.entries, bins = N('b');
    Pair *frames = RESULT(Pair, "rmb");
    Complex *u = SCRATCH(Complex, 4 * band.half), *image = u + 2 * band.half;
    Real *gains = SCRATCH(Real, 2 * band.half);
    BEGIN;
    EACH(t, band.tiles) {
        const int b = band.first_bin + t * LANES;
        const Complex *precision = band.precision + t * entries;
        Real everyone = {0}, all_observed = {0}, all_expected = {0};
        EACH(row, PARTS * count) everyone += AT(power, row), all_observed += AT(observed, row), all_expected += AT(expected, row);
        const Real shrink = at_most(all_expected / all_observed, all(4));
        load_mics(&band, whitened, b, u);
        EACH(r, N('r')) {
            const int c = rows[r], source = sources[c];
            Real weight = SUM_OF_PARTS(power, c);
            if (source != band.noise) weight *= at_most(2 * weight / everyone, all(1));
            Complex *gathered = sums + (2 * band.places[source] * band.tiles + t) * entries;
            const Real scale = root(weight * shrink);
            EACH(i, m) {
                store_pairs(frames + (r * m + i) * bins + t * LANES, scaled(u[i], scale));
                image[i] = scaled(load_pairs(images + (r * m + i) * bins + t * LANES), AT(amplitude, 0));
            }
            add_frame(scm_of(&band, source, SHORT, t), gathered, precision, weight, m, image, gains);
        }
    }
}

KERNEL(update) {
    const bool *present = READ(bool, "M");
    const Band band = take_band(call);
    Complex *sums = (Complex *)CHANGE(float, "P2te2l");
    const int source = INTEGER(0, band.noise);
    const Pair *frames = READ(Pair, "fmb");
    const int m = band.mic_count, half = band.half, entries = band.entries, count = N('f'), pairs = (count + 1) / 2, bins = N('b');
    Block *lower = SCRATCH(Block, half * (3 * half + 1 + pairs)), *right = lower + half * half, *step = right + half * half;
    Block *row = step + half * half, *whitened = row + half;
    Real *gains = SCRATCH(Real, 2 * half);
    BEGIN;
    const float keep = powf(LONG_KEEP, count);
    memset(whitened, 0, sizeof(Block) * half * pairs);
    EACH(t, band.tiles) {
        Complex *gathered = sums + (2 * band.places[source] * band.tiles + t) * entries, *curvature = gathered + band.tiles * entries;
        const Part part = weigh(&band, source, LONG, t, all(1), gains);
        const void *coming[] = {gathered + entries, gathered + entries * 3 / 2, curvature + entries, curvature + entries * 3 / 2, part.scm + entries};
        Ahead ahead = {coming, 5, 0, t + 1 < band.tiles ? entries * sizeof(Bits) : 0};
#define COVARIANCE (j < i ? below_diagonal(part, i, j) : on_diagonal(part, i))
        EACH(i, half) EACH(j, i + 1) lower[LOWER(i, j)] = COVARIANCE;
        if (m % 2) ENTRY(lower, m, m).re = all(1);
        whiten(lower, half, &ahead), square(lower, half, &ahead);
        EACH(i, m) {
            EACH(j, i + 1) {
                const int e = LOWER(i, j);
                curvature[e] = plus(scaled(curvature[e], all(keep)), scaled(gathered[e], all((1 + keep) / 2)));
                ENTRY(lower, i, j) = plus(ENTRY(lower, i, j), curvature[e]);
            }
            ENTRY(lower, i, i).re *= 1.0001f;
        }
        whiten(lower, half, &ahead), square(lower, half, &ahead);

        EACH(f, count) EACH(i, m) whitened[i / 2 * pairs + f / 2].at[i % 2][f % 2] = load_pairs(frames + (f * m + i) * bins + t * LANES);
        EACH(i, half) {
            multiply_row(whitened + i * pairs, whitened, i + 1, pairs, row, &ahead);
            EACH(j, i + 1) {
                Block gradient = block_of(gathered, i, j);
                ENTRIES(a, b) gradient.at[a][b] = minus(row[j].at[a][b], gradient.at[a][b]);
                put_with_mirror(right, half, i, j, gradient);
            }
        }
        memset(gathered, 0, sizeof(Complex) * entries);
        EACH(i, half) {
            EACH(j, half) ENTRIES(a, b) row[j].at[a][b] = j <= i ? lower[LOWER(i, j)].at[a][b] : conjugate(lower[LOWER(j, i)].at[b][a]);
            multiply_row(row, right, half, half, step + i * half, &ahead);
        }

        Real size = {0};
        EACH(i, half) EACH(j, i + 1) {
            Real sum = {0};
            ENTRIES(a, b) sum += product(step[i * half + j].at[a][b], step[j * half + i].at[b][a]).re;
            size += sum * (j < i ? 2.f : 1.f);
        }
        /* The result is scaled in the end, so the identity is divided by the step's length. */
        const Real identity = root(at_least(size * (1 / (BOUND * BOUND)), all(1 / (RATE * RATE))));
        EACH(i, m) step[i / 2 * (half + 1)].at[i % 2][i % 2].re += identity;
        EACH(i, half) EACH(j, i + 1) put_with_mirror(right, half, i, j, COVARIANCE);
        EACH(i, half) {
            multiply_row(step + i * half, right, half, half, row, &ahead);
            multiply_row(row, step, i + 1, half, lower + LOWER(i, 0), &ahead);
        }
        Real sum = {0};
        EACH(i, m) sum += ENTRY(lower, i, i).re;
        EACH(i, m) if (present[band.mics[i]]) ENTRY(lower, i, i).re += sum * (0.01f * LOADING / m);
        store_long(&band, source, t, lower, gains);
    }
}

KERNEL(start) {
    const Pair *direct = READ(Pair, "MB");
    const Band band = take_band(call);
    const int source = INTEGER(0, band.noise);
    Block *lower = SCRATCH(Block, LOWER(band.half, 0));
    Complex *x = SCRATCH(Complex, 2 * band.half);
    Real *gains = SCRATCH(Real, 2 * band.half);
    BEGIN;
    EACH(t, band.tiles) {
        load_mics(&band, direct, band.first_bin + t * LANES, x);
        EACH(i, band.mic_count) {
            EACH(j, i + 1) ENTRY(lower, i, j) = product(x[i], conjugate(x[j]));
            ENTRY(lower, i, i).re += i == band.references[source] ? 1 : 0.8f;
        }
        store_long(&band, source, t, lower, gains);
    }
}

KERNEL(likeness) {
    const Band band = take_band(call);
    const int source = INTEGER(0, band.noise);
    REQUIRE(N('b') >= FIRST_COMPARED + COMPARED);
    float *cosines = RESULT(float, "S");
    BEGIN;
    EACH(other, N('S')) {
        Real sum = {0};
        for (int t = FIRST_COMPARED / LANES; t < (FIRST_COMPARED + COMPARED) / LANES; t++) {
            const Bits *mine = scm_of(&band, source, LONG, t), *theirs = scm_of(&band, other, LONG, t);
            Real aa = {0}, ab = {0}, bb = {0};
            EACH(i, band.mic_count) EACH(j, i) {
                const Complex a = scaled(coherence_of(mine[LOWER(i, j)]), amplitude_of(mine, i) * amplitude_of(mine, j));
                const Complex b = scaled(coherence_of(theirs[LOWER(i, j)]), amplitude_of(theirs, i) * amplitude_of(theirs, j));
                aa += power_of(a), bb += power_of(b), ab += a.re * b.re + a.im * b.im;
            }
            sum += ab / ((root(aa) + 1e-9f) * (root(bb) + 1e-9f));
        }
        cosines[other] = total(sum) / COMPARED;
    }
}

KERNELS(METHOD(gather), METHOD(update), METHOD(start), METHOD(likeness))
