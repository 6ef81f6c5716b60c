/* The kernels of features.py and post_filter.py. */
#include "_frame.h"

enum { POWER_FEATURES = 33, MIC_FEATURES = 8, GAIN_FEATURES = 16, GAINS = 6, POOLINGS = 3 };

/* The last vector overlaps the one before it, if the cells or the groups do not fill it. */
#define OVERLAPPING(i, n) for (int next = 0, i = 0; next < (n); next += LANES, i = lesser(next, (n) - LANES))

/* Fills `to` with each cell's mean of a value, which is written for the vector at bin `b`. */
#define TO_CELLS(to, value) do { \
    float *cells = (to), high[BINS - LOW_BINS] __attribute__((aligned(CACHE_LINE))); \
    BY_VECTOR(b, BINS) store(b < LOW_BINS ? cells + b : high + b - LOW_BINS, value); \
    merge_high(high, cells + LOW_BINS); \
} while (0)
#define CELL(plane) (*(Real *)((plane) + cell))

APART void merge_high(const float *bins, float *cells) {
    OVERLAPPING(cell, CELLS - LOW_BINS) {
        const Real *four = (const Real *)(bins + WIDE * cell);
        CELL(cells) = pair_sums(pair_sums(four[0], four[1]), pair_sums(four[2], four[3])) * (1.f / WIDE);
    }
}

APART void to_groups(const float *cells, float *groups) {
    OVERLAPPING(group, GROUPS) {
        Real sums[GROUP];
        UNROLLED(k, GROUP) sums[k] = load(cells + GROUP * group + k * LANES);
        UNROLLED(round, 3) UNROLLED(k, GROUP / 2 >> round) sums[k] = pair_sums(sums[2 * k], sums[2 * k + 1]);
        store(groups + group, sums[0] * (1.f / GROUP));
    }
}

APART void take_logs(float *values, int count) {
    BY_VECTOR(k, count) store_some(values + k, logs(load_some(values + k, count - k)), count - k);
}

APART void fill(float *values, int count, float value) { OVERLAPPING(k, count) store(values + k, all(value)); }

APART void agreement(float *to, const float *one, const float *other, const float *difference) {
    OVERLAPPING(cell, CELLS) CELL(to) = 1 - CELL(difference) / (CELL(one) + CELL(other) + 1e-12f);
}

typedef float Plane[CELLS];

KERNEL(power_features) {
    const Observation seen = take_observation(call);
    const History past = take_history(call);
    const Fit fit = take_fit(call);
    const float *shares = READ(float, "cB"), *match = READ(float, "SB"), *clarity = READ(float, "S");
    const int count = N('c');
    N('F') = POWER_FEATURES;
    float *base = RESULT(float, "3cB");
    Plane *features = (Plane *)RESULT(float, "cFC");
    Plane *observed = SCRATCH(Plane, 2 * PARTS * count), *expected = observed + PARTS * count;
    BEGIN;
    Plane shared[6], all_observed;
    float heard = 0;
    EACH(mic, N('M')) heard += seen.present[mic];
    EACH(row, PARTS * count) {
        TO_CELLS(observed[row], AT(fit.observed, row));
        TO_CELLS(expected[row], AT(fit.expected, row));
    }
    TO_CELLS(shared[0], AT(seen.level, 0) / AT(seen.floor, 0));
    TO_CELLS(shared[1], AT(seen.rise, 0));
    TO_CELLS(shared[2], AT(seen.mean, 0));
    TO_CELLS(shared[3], hz_at(b) * 1e-3f);
    OVERLAPPING(cell, CELLS) {
        Real sum = {0}, all_expected = {0};
        EACH(row, PARTS * count) sum += CELL(observed[row]), all_expected += CELL(expected[row]);
        CELL(all_observed) = sum, CELL(shared[4]) = sum / all_expected, CELL(shared[5]) = CELL(observed[PARTS * count - 1]) / sum;
    }
    take_logs((float *)shared, 6 * CELLS);
    EACH(c, count) {
        const int source = fit.sources[c], reference = past.references[source];
        const float *before = past.powers + source * PAST_POWERS * BINS;
        Plane *plane = features + c * POWER_FEATURES;
        EACH(part, PARTS) {
            const int row = part * count + c;
            Row above, below;
            BY_VECTOR(b, BINS) AT(above.at, 0) = AT(fit.observed, row), AT(below.at, 0) = AT(fit.expected, row);
            close_ends(&above), close_ends(&below);
            BY_VECTOR(b, BINS) {
                const Real stepped = AT(fit.power, row) * clip(smooth(&above, b) / smooth(&below, b), 0.01f, 100);
                const Real unused = FIRST_SPLIT[part] * 0.03f * SUM_OF_PARTS(fit.power, c);
                AT(base, row) = at_most(choose(AT(fit.power, row) == 0, unused, stepped), all(30)) + 1e-7f;
            }
            TO_CELLS(plane[part], AT(base, row));
            OVERLAPPING(cell, CELLS) CELL(plane[3 + part]) = CELL(observed[row]) / CELL(expected[row]);
        }
        OVERLAPPING(cell, CELLS) {
            CELL(plane[6]) = CELL(expected[c]) + CELL(expected[count + c]) + CELL(expected[2 * count + c]);
            CELL(plane[7]) = (CELL(observed[c]) + CELL(observed[count + c]) + CELL(observed[2 * count + c])) / CELL(all_observed);
        }
        TO_CELLS(plane[8], power_of(SPECTRUM(seen.frame, reference)));
        TO_CELLS(plane[9], power_of(SPECTRUM(fit.voices, c)));
        TO_CELLS(plane[10], power_of(minus(SPECTRUM(seen.frame, reference), SPECTRUM(fit.voices, c))));
        TO_CELLS(plane[11], AT(fit.error, c));
        TO_CELLS(plane[12], AT(before, BEFORE) / AT(seen.level, 0));
        TO_CELLS(plane[13], SUM_OF_PARTS(fit.power, c));
        TO_CELLS(plane[14], AT(before, USUAL) / AT(seen.level, 0));
        TO_CELLS(plane[15], AT(shares, c) + 1e-3f);
        TO_CELLS(plane[16], power_of(SPECTRUM(fit.whitened, c)) / AT(fit.precision, c));
        TO_CELLS(plane[17], AT(fit.mean_levels, c));
        agreement(plane[28], plane[8], plane[9], plane[10]);
        take_logs((float *)plane, 18 * CELLS);
        memcpy(plane + 18, shared, sizeof shared);
        float ratios[] = {1 + fminf(past.learned_frames[source], 300), clarity[source] + 0.1f,
                          fminf(past.path_age[source], 100) / 8 + 0.5f, heard / 24};
        take_logs(ratios, 4);
        EACH(k, 4) fill(plane[24 + k], CELLS, ratios[k]);
        TO_CELLS(plane[30], AT(match, source));
        OVERLAPPING(cell, CELLS) CELL(plane[29]) = clip(CELL(plane[30]), -2, 12) / 4;
        fill(plane[30], CELLS, c == count - 1), fill(plane[31], CELLS, seen.present[reference]);
        fill(plane[32], CELLS, fit.power[(SHORT * count + c) * BINS] > 0);
    }
}

KERNEL(mic_features) {
    const Observation seen = take_observation(call);
    const Pair *whitened = READ(Pair, "MB");
    const float *precision = READ(float, "MB");
    float *usual = CHANGE(float, "MG"), (*features)[MIC_FEATURES][GROUPS] = (void *)RESULT(float, "M8G");
    float *loudness = SCRATCH(float, N('M'));
    BEGIN;
    Plane plain;
    float level[GROUPS], floor[GROUPS], khz[GROUPS], mean = 0;
#define TO_GROUPS(to, value) do { TO_CELLS(plain, value); to_groups(plain, to); } while (0)
    TO_GROUPS(level, AT(seen.level, 0));
    TO_GROUPS(floor, AT(seen.floor, 0));
    TO_CELLS(plain, hz_at(b) * 1e-3f);
    EACH(group, GROUPS) khz[group] = plain[group * GROUP];
    EACH(mic, N('M')) {
        Row power, variance;
        Real sum = {0};
        BY_VECTOR(b, BINS) {
            AT(power.at, 0) = power_of(SPECTRUM(seen.frame, mic)), AT(variance.at, 0) = 1 / AT(precision, mic);
            sum += AT(power.at, 0) * AT(seen.level, 0);
        }
        TO_GROUPS(features[mic][0], power_of(SPECTRUM(whitened, mic)) * AT(variance.at, 0));
        TO_GROUPS(features[mic][1], AT(variance.at, 0));
        TO_GROUPS(features[mic][2], AT(power.at, 0));
        loudness[mic] = total(sum), mean += loudness[mic] / N('M');
    }
    EACH(mic, N('M')) {
        float (*its)[GROUPS] = features[mic], *own = usual + mic * GROUPS;
        OVERLAPPING(g, GROUPS) {
            store(its[3] + g, load(own + g)), store(its[4] + g, loudness[mic] / ((float)BINS * load(level + g)));
            store(its[5] + g, load(level + g) / load(floor + g)), store(its[6] + g, load(khz + g));
            store(its[7] + g, all(loudness[mic] / mean));
        }
        if (seen.present[mic]) OVERLAPPING(g, GROUPS) store(own + g, 0.95f * load(its[3] + g) + 0.05f * at_most(load(its[0] + g), all(30)));
    }
    take_logs((float *)features, N('M') * MIC_FEATURES * GROUPS);
}

KERNEL(gain_features) {
    const Observation seen = take_observation(call);
    const History past = take_history(call);
    const Fit first = take_fit(call);
    const Index *earlier = INDICES("r", N('c'));
    N('c') = UNKNOWN;
    const Fit fit = take_fit(call);
    const Index *rows = INDICES("r", N('c'));
    const int count = N('c');
    N('F') = GAIN_FEATURES;
    Plane *features = (Plane *)RESULT(float, "rFC"), *poolings = (Plane *)RESULT(float, "r3C");
    Pair *terms = RESULT(Pair, "4rB");
    float *errors = RESULT(float, "r");
    Plane *observed = SCRATCH(Plane, 2 * count), *expected = observed + count;
    BEGIN;
    if (N('r')) EACH(c, count) {
        TO_CELLS(observed[c], SUM_OF_PARTS(fit.observed, c));
        TO_CELLS(expected[c], SUM_OF_PARTS(fit.expected, c));
    }
    EACH(r, N('r')) {
        const int c = rows[r], reference = past.references[fit.sources[c]];
        const float *before = past.powers + fit.sources[c] * PAST_POWERS * BINS;
        Plane *plane = features + r * GAIN_FEATURES, *pooling = poolings + r * POOLINGS, foretold, firsts;
#define VOICE SPECTRUM(fit.voices, c)
#define REMOVED minus(SPECTRUM(seen.frame, reference), VOICE)
#define OWN scaled(SPECTRUM(fit.whitened, c), 1 / AT(fit.precision, c))
        TO_CELLS(plane[0], power_of(SPECTRUM(seen.frame, reference)));
        TO_CELLS(plane[1], power_of(VOICE));
        TO_CELLS(plane[2], power_of(REMOVED));
        TO_CELLS(plane[3], power_of(OWN));
        TO_CELLS(plane[4], power_of(minus(VOICE, SPECTRUM(first.voices, earlier[r]))));
        TO_CELLS(plane[5], AT(fit.error, c));
        TO_CELLS(plane[6], SUM_OF_PARTS(fit.power, c));
        TO_CELLS(plane[7], 1 / AT(fit.precision, c));
        TO_CELLS(plane[8], (AT(before, LONG) + AT(before, SHORT) + AT(before, DIFFUSE)) / AT(seen.level, 0));
        TO_CELLS(foretold, power_of(minus(VOICE, OWN)));
        TO_CELLS(firsts, power_of(SPECTRUM(first.voices, earlier[r])));
        OVERLAPPING(cell, CELLS) {
            Real all_observed = {0}, all_expected = {0};
            EACH(other, count) all_observed += CELL(observed[other]), all_expected += CELL(expected[other]);
            CELL(plane[9]) = CELL(expected[c]), CELL(plane[10]) = CELL(observed[c]) / CELL(expected[c]);
            CELL(plane[11]) = CELL(observed[count - 1]) / CELL(expected[count - 1]), CELL(plane[12]) = all_observed / all_expected;
        }
        agreement(plane[13], plane[0], plane[1], plane[2]), agreement(plane[14], plane[1], plane[3], foretold);
        agreement(plane[15], plane[1], firsts, plane[4]);
        take_logs((float *)plane, 13 * CELLS);
        BY_VECTOR(b, BINS) {
            const Real share = (float)seen.present[reference] / AT(first.precision, earlier[r]);
            const Complex its[] = {VOICE, SPECTRUM(seen.frame, reference), SPECTRUM(first.voices, earlier[r]),
                                   scaled(SPECTRUM(first.whitened, earlier[r]), share)};
            UNROLLED(k, 4) store_pairs(terms + (k * N('r') + r) * BINS + b, its[k]);
        }
#define WEIGHT (AT(seen.level, 0) * judged_at(b) * (b < LOW_BINS ? 1.f : WIDE))
        TO_CELLS(pooling[0], power_of(VOICE) * WEIGHT + 1e-28f);
        TO_CELLS(pooling[1], power_of(REMOVED) * WEIGHT + 1e-28f);
        TO_CELLS(pooling[2], AT(fit.error, c) * WEIGHT + 1e-28f);
        EACH(k, POOLINGS) {
            Real sum = {0};
            BY_VECTOR(cell, CELLS) sum += load_some(pooling[k] + cell, CELLS - cell);
            const float scale = 1 / (errors[r] = total(sum));
            EACH(cell, CELLS) pooling[k][cell] *= scale;
        }
    }
}

KERNEL(post_filter) {
    const float *gains = READ(float, "rC6");
    const Pair *voices = READ(Pair, "rB"), *at_reference = READ(Pair, "rB"), *first = READ(Pair, "rB"), *own = READ(Pair, "rB");
    const float *amplitude = READ(float, "B");
    Pair *results = RESULT(Pair, "rB");
    BEGIN;
    EACH(r, N('r')) {
        Pair ring[BINS + 2];
        memcpy(ring + 1, voices + r * BINS, sizeof(Pair) * BINS);
        ring[0] = ring[BINS], ring[BINS + 1] = ring[1];
        BY_VECTOR(b, BINS) {
            const Complex voice = SPECTRUM(voices, r), below = load_pairs(ring + b), above = load_pairs(ring + b + 2);
            const Complex terms[GAINS] = {voice, minus(SPECTRUM(at_reference, r), voice), minus(SPECTRUM(first, r), voice),
                                          SPECTRUM(own, r), plus(below, above), {above.im - below.im, below.re - above.re}};
            Complex sum = voice;
            UNROLLED(k, GAINS) sum = plus(sum, scaled(terms[k], by_cell(gains + r * CELLS * GAINS + k, GAINS, b)));
            store_pairs(results + r * BINS + b, scaled(sum, AT(amplitude, 0)));
        }
    }
}

KERNELS(METHOD(power_features), METHOD(mic_features), METHOD(gain_features), METHOD(post_filter))
