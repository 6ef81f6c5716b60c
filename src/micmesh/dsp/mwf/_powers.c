/* The kernels of powers.py, steering.py and windows.py. */
#include "_frame.h"

enum { FLOOR_REACH = 8, STEERED_BINS = 448, TURN_BINS = 16 };

KERNEL(measure) {
    const float *blocks = READ(float, "M2t");
    const int length = N('t');
    REQUIRE(length % (4 * LANES) == 0);
    float *energies = RESULT(float, "M2"), *variances = RESULT(float, "M");
    BEGIN;
    EACH(k, 2 * N('M')) {
        const Real *block = (const Real *)(blocks + k * length);
        Real sums[4] = {0}, squares[4] = {0}, about_mean[4] = {0};
        for (int t = 0; t < length / LANES; t += 4) UNROLLED(i, 4) sums[i] += block[t + i], squares[i] += block[t + i] * block[t + i];
        energies[k] = total(squares[0] + squares[1] + squares[2] + squares[3]);
        if (k % 2 == 0) continue;
        const float mean = total(sums[0] + sums[1] + sums[2] + sums[3]) / length;
        for (int t = 0; t < length / LANES; t += 4) UNROLLED(i, 4) about_mean[i] += (block[t + i] - mean) * (block[t + i] - mean);
        variances[k / 2] = total(about_mean[0] + about_mean[1] + about_mean[2] + about_mean[3]) / length;
    }
}

KERNEL(observe) {
    const Pair *spectra = READ(Pair, "MB");
    const bool *present = READ(bool, "M");
    const float *last_level = READ(float, "B"), *last_floor = READ(float, "B");
    Pair *frame = RESULT(Pair, "MB");
    float *level = RESULT(float, "B"), *amplitude = RESULT(float, "B"), *floor = RESULT(float, "B");
    float *rise = RESULT(float, "B"), *mean = RESULT(float, "B");
    BEGIN;
    Row power = {0};
    float heard = 0, inverse[BINS];
    EACH(mic, N('M')) heard += present[mic];
    EACH(mic, N('M')) if (present[mic]) BY_VECTOR(b, BINS) AT(power.at, 0) += power_of(SPECTRUM(spectra, mic)) * (1 / heard);
    BY_VECTOR(b, BINS) {
        Real wide = {0};
        EACH(k, 2 * FLOOR_REACH + 1) wide += near(&power, b + k - FLOOR_REACH);
        wide = wide * (1.f / (2 * FLOOR_REACH + 1)) + 1e-22f;
        AT(floor, 0) = choose(AT(last_level, 0) > 0, at_most(1.01f * AT(last_floor, 0) + 1e-3f * wide, wide), wide);
    }
    close_ends(&power);
    BY_VECTOR(b, BINS) {
        const Real now = AT(level, 0) = smooth(&power, b) + 0.1f * AT(floor, 0);
        AT(amplitude, 0) = root(now), AT(inverse, 0) = 1 / root(now);
        AT(rise, 0) = choose(AT(last_level, 0) > 0, now / AT(last_level, 0), all(1));
        AT(mean, 0) = AT(power.at, 0) * (heard / N('M')) / now;
    }
    EACH(mic, N('M')) BY_VECTOR(b, BINS)
        store_pairs(frame + mic * BINS + b, present[mic] ? scaled(SPECTRUM(spectra, mic), AT(inverse, 0)) : (Complex){0});
}

KERNEL(match) {
    const Observation seen = take_observation(call);
    N('T') = TURN_BINS + 1;
    const Pair *turns = READ(Pair, "SMT");
    const int mics = N('M');
    float *scores = RESULT(float, "SB"), *clarity = RESULT(float, "S");
    Complex *phasors = SCRATCH(Complex, (mics + 1) * STEERED_BINS / LANES), *sums = phasors + mics * STEERED_BINS / LANES;
    BEGIN;
    EACH(mic, mics) BY_VECTOR(b, STEERED_BINS) {
        const Complex x = SPECTRUM(seen.frame, mic);
        phasors[(mic * STEERED_BINS + b) / LANES] = scaled(x, 1 / root(power_of(x) + 1e-20f));
    }
    EACH(source, N('S')) {
        double itself = 0, fourths = 0;
        memset(sums, 0, sizeof(Pair) * STEERED_BINS);
        EACH(mic, mics) {
            const Pair *its = turns + (source * mics + mic) * (TURN_BINS + 1);
            const double square = its->re * its->re + its->im * its->im;
            if (!square || !seen.present[mic]) continue;
            itself += square, fourths += square * square;
            const Complex turn = {all(its[TURN_BINS].re), all(its[TURN_BINS].im)};
            Complex path[TURN_BINS / LANES];
            UNROLLED(v, TURN_BINS / LANES) path[v] = load_pairs(its + v * LANES);
            for (int k = 0; k < STEERED_BINS / LANES; k += TURN_BINS / LANES) UNROLLED(v, TURN_BINS / LANES) {
                sums[k + v] = plus_product(sums[k + v], path[v], phasors[mic * STEERED_BINS / LANES + k + v]);
                path[v] = product(path[v], turn);
            }
        }
        clarity[source] = sqrt(fmax(itself * itself - fourths, 0));
        const float scale = 1 / (clarity[source] + 0.02f);
        BY_VECTOR(b, BINS) AT(scores, source) = b < STEERED_BINS ? (power_of(sums[b / LANES]) - (float)itself) * scale : all(0);
    }
}

KERNEL(guess) {
    const Observation seen = take_observation(call);
    const History past = take_history(call);
    const Index *awake = INDICES("c", N('S'));
    const bool *is_audible = READ(bool, "S");
    const int count = N('c'), noise = N('S') - 1;
    float *power = RESULT(float, "3cB"), *shares = RESULT(float, "cB");
    Row *heard = SCRATCH(Row, N('S'));
    BEGIN;
    float everyone[BINS] = {0}, over_level[BINS];
    EACH(source, noise) {
        BY_VECTOR(b, BINS) AT(heard[source].at, 0) = power_of(SPECTRUM(seen.frame, past.references[source]));
        close_ends(heard + source);
        BY_VECTOR(b, BINS) AT(everyone, 0) += (smooth(heard + source, b) + 1e-6f) * (smooth(heard + source, b) + 1e-6f);
    }
    BY_VECTOR(b, BINS) AT(over_level, 0) = 1 / AT(seen.level, 0);
    EACH(c, count) BY_VECTOR(b, BINS) {
        const int source = awake[c];
        Real fresh = 0.05f * AT(seen.floor, 0) * AT(over_level, 0) + 0.02f, share = {0};
        if (source != noise) {
            const Real own = smooth(heard + source, b);
            share = (own + 1e-6f) * (own + 1e-6f) / AT(everyone, 0);
            fresh = 0.1f * (0.05f + past.chances[2 * source + 1]) * (seen.present[past.references[source]] ? own * share : all(0.3f));
        }
        AT(shares, c) = share;
        UNROLLED(part, PARTS) {
            const Real kept = 0.9f * AT(past.powers, source * PAST_POWERS + part) * AT(over_level, 0);
            AT(power, part * count + c) = clip(kept + FIRST_SPLIT[part] * fresh, LEAST_POWER, MOST_POWER);
        }
        if (!is_audible[source]) AT(power, SHORT * count + c) = all(0);
    }
}

KERNEL(correct) {
    const float *base = READ(float, "3aB"), *corrections = READ(float, "aC3");
    const Index *rows = INDICES("c", N('a'));
    float *power = RESULT(float, "3cB");
    BEGIN;
    EACH(c, N('c')) EACH(part, PARTS) BY_VECTOR(b, BINS) {
        const Real scale = exponential(at_most(by_cell(corrections + rows[c] * CELLS * PARTS + part, PARTS, b), all(25)));
        AT(power, part * N('c') + c) = clip(AT(base, part * N('a') + rows[c]) * scale, LEAST_POWER, MOST_POWER);
    }
}

KERNEL(remember) {
    const Observation seen = take_observation(call);
    const History past = take_history(call);
    const Fit fit = take_fit(call);
    const int count = N('c');
    BEGIN;
    EACH(source, N('S')) {
        float *powers = past.powers + source * PAST_POWERS * BINS;
        int c = 0;
        while (c < count && fit.sources[c] != source) c++;
        BY_VECTOR(b, BINS) {
            Real posterior = {0};
            if (c < count) {
                const Real sum = SUM_OF_PARTS(fit.power, c);
                posterior = at_most(power_of(SPECTRUM(fit.voices, c)) + AT(fit.error, c), all(MOST_POWER));
                posterior = (c == count - 1 ? 1 * sum : 1 * posterior) * AT(seen.level, 0);
                UNROLLED(part, PARTS) AT(powers, part) = (0.8f / sum * AT(fit.power, part * count + c) + 0.2f * FIRST_SPLIT[part]) * posterior;
            } else UNROLLED(part, PARTS) AT(powers, part) = all(0);
            AT(powers, USUAL) += 0.03f * (posterior + 1e-6f * AT(seen.floor, 0) - AT(powers, USUAL));
            AT(powers, BEFORE) = power_of(SPECTRUM(seen.frame, past.references[source])) * AT(seen.level, 0);
        }
    }
}

KERNELS(METHOD(measure), METHOD(observe), METHOD(match), METHOD(guess), METHOD(correct), METHOD(remember))
