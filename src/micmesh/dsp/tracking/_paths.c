/* Arithmetic on TDOA vectors, which are laid out as (delay or strength, node).
 * paths_reference.py says the same in numpy, and documents each function. */
#include "_gcc_phat.h"

enum { PAIR_NODE_FEATURES = 15, NEAR_NODES = 6, NEAR_SAMPLES = 100, SWAY_SAMPLES = 5 };
static const float AGREEING = 6, STALE_SAMPLES = 10, CHANCE_HEIGHT = 3.1f, KNOWN_BONUS = 6;

INLINE void find_changes(const float *before, const float *after, int nodes, float *restrict growths) {
    float support[nodes];
    EACH(i, nodes) growths[i] = wrapped(after[i] - before[i]), support[i] = 0;
    EACH(j, nodes) {
        const float weight = square(before[nodes + j] * after[nodes + j]);
        if (weight) EACH(i, nodes) support[i] += weight / (1 + square((growths[i] - growths[j]) * (1 / AGREEING)));
    }
    const float shared = growths[argmax(support, nodes)];
    EACH(i, nodes) growths[i] = wrapped(growths[i] - shared);
}

INLINE float spread_of(const float *growths, const float *before, const float *after, int nodes) {
    float within[nodes], whole = 0, least = BLOCK / 2;
    int paths = 0;
    EACH(i, nodes) within[i] = 0;
    EACH(j, nodes) {
        const float weight = square(before[nodes + j] * after[nodes + j]);
        if (weight) EACH(i, nodes) within[i] += fabsf(growths[j]) <= fabsf(growths[i]) ? weight : 0;
        whole += weight, paths += weight != 0;
    }
    EACH(i, nodes) if (paths > 1 && within[i] > 0.7f * whole) least = smaller(least, fabsf(growths[i]));
    return least;
}

KERNEL(changes) {
    const float *before = READ(float, "2n"), *after = READ(float, "2n");
    REQUIRE_SOME('n');
    float *growths = RESULT(float, "n");
    BEGIN;
    find_changes(before, after, N('n'), growths);
}

KERNEL(spread) {
    const float *before = READ(float, "2n"), *after = READ(float, "2n");
    REQUIRE_SOME('n');
    float *spread = RESULT(float, ""), *growths = SCRATCH(float, N('n'));
    BEGIN;
    find_changes(before, after, N('n'), growths), *spread = spread_of(growths, before, after, N('n'));
}

KERNEL(overlap) {
    const float *before = READ(float, "2n"), *after = READ(float, "2n"), *sway = READ(float, "");
    REQUIRE_SOME('n');
    float *cosine = RESULT(float, ""), *growths = SCRATCH(float, N('n')), sum = 0, most = 0, ones = 0, others = 0;
    BEGIN;
    const int nodes = N('n');
    const float *one = before + nodes, *other = after + nodes;
    find_changes(before, after, nodes, growths);
    EACH(i, nodes) {
        const float both = fabsf(one[i] * other[i]), shared = both ? both * expf(-square(growths[i] / *sway) / 2) : 0;
        sum += shared, most = larger(most, shared), ones += square(one[i]), others += square(other[i]);
    }
    *cosine = (sum - most) / (sqrtf(ones * others) + 1e-9);
}

KERNEL(most_together) {
    const float *delays = READ(float, "2n"), *within = READ(float, "");
    int32_t *found = RESULT(int32_t, ""), most = 0;
    BEGIN;
    const float *strengths = delays + N('n'), samples = *within;
    EACH(first, N('n')) if (strengths[first]) {
        int count = 0;
        EACH(i, N('n')) {
            const float later = wrapped(delays[i] - delays[first]);
            count += (strengths[i] != 0) & (later >= 0) & (later < samples);
        }
        if (count > most) most = count;
    }
    *found = most;
}

KERNEL(explain) {
    const float *delays = READ(float, "2n"), *lags = READ(float, "nn");
    float *heights = CHANGE(float, "nn");
    BEGIN;
    const int nodes = N('n');
    EACH(a, nodes) if (delays[nodes + a]) EACH(b, nodes) {
        const int is_explained = (delays[nodes + b] != 0) & (fabsf(wrapped(delays[a] - delays[b] - lags[a * nodes + b])) < 4);
        heights[a * nodes + b] = is_explained ? 0 : heights[a * nodes + b];
    }
}

/* The second paths become the result. */
KERNEL(follow) {
    const float *before = READ(float, "2n");
    float *delays = CHANGE(float, "2n");
    const float *weight = READ(float, "");
    REQUIRE_SOME('n');
    BEGIN;
    const int nodes = N('n');
    float *strengths = delays + nodes, growths[nodes], share = *weight / 4;
    find_changes(before, delays, nodes, growths);
    const float move = spread_of(growths, before, delays, nodes), kept = exp(-square(move / STALE_SAMPLES));
    EACH(i, nodes) {
        const float old = before[nodes + i] * kept, faded = fabsf(old) > 0.03f ? old * (1 - share) : 0;
        const float size = fabsf(strengths[i]);
        if (fabsf(growths[i]) < STALE_SAMPLES + move && old * strengths[i] != 0)
            strengths[i] = copysignf(larger(fabsf(faded) + share * size, size), strengths[i]);
        else if (size <= fabsf(faded)) delays[i] = wrapped(delays[i] - growths[i]), strengths[i] = faded;
    }
}

typedef struct { float delay, strength, is_known, interest, score_db, features[3]; } Node;

/* A track is (delay, strength, score or its weight; node). */
INLINE void read_track(const float *track, int nodes, Node *its) {
    float scores_db[nodes], later[nodes];
    EACH(i, nodes) scores_db[i] = track[3 * nodes + i] > 0 ? track[2 * nodes + i] : -30;
    const float best_db = scores_db[argmax(scores_db, nodes)];
    arrivals(track, nodes, later);
    EACH(i, nodes) {
        const float db = scores_db[i] - best_db, interest = fabsf(track[nodes + i]) + 0.15f * expf(db / 3);
        its[i] = (Node){track[i], track[nodes + i], track[3 * nodes + i] > 0, interest, db, {1 + db / 6, expf(db / 2), later[i]}};
    }
}

/* Returns the spread. */
INLINE float describe_pair(const Node *news, const Node *olds, int nodes, int count, float (*out)[PAIR_NODE_FEATURES]) {
    float interest[nodes], before[2 * count], after[2 * count], growths[count];
    int ranks[nodes], order[nodes], *picked = order + nodes - count;
    EACH(i, nodes) interest[i] = news[i].interest + olds[i].interest, ranks[i] = order[i] = 0;
    EACH(j, nodes) EACH(i, nodes) ranks[i] += (interest[j] < interest[i]) | ((interest[j] == interest[i]) & (j < i));
    EACH(i, nodes) order[ranks[i]] = i;
    EACH(k, count) {
        before[k] = olds[picked[k]].delay, before[count + k] = olds[picked[k]].strength;
        after[k] = news[picked[k]].delay, after[count + k] = news[picked[k]].strength;
    }
    find_changes(before, after, count, growths);
    EACH(k, count) {
        const Node *old = olds + picked[k], *new = news + picked[k];
        const float size = fabsf(growths[k]);
        float row[PAIR_NODE_FEATURES] = {old->is_known * new->is_known, (new->score_db - old->score_db) / 3,
                                         3 * fabsf(old->strength), 3 * fabsf(new->strength)};
        if (old->strength * new->strength != 0) {
            row[4] = expf(-smaller(size / 1.5f, 50)), row[5] = expf(-smaller(size / 5, 50)), row[6] = expf(-size / 20);
            row[7] = logf(size + 2) / 3, row[8] = asinhf(growths[k] / 10) / 2;
        }
        EACH(f, 3) row[9 + f] = old->features[f], row[12 + f] = new->features[f];
        EACH(f, PAIR_NODE_FEATURES) out[k][f] = clipped(row[f], -6, 6);
    }
    return spread_of(growths, before, after, count);
}

KERNEL(by_node) {
    const float *heard = READ(float, "h4n"), *known = READ(float, "k4n");
    REQUIRE_SOME('n');
    const int nodes = N('n'), count = N('c') = INTEGER(1, nodes);
    N('f') = PAIR_NODE_FEATURES;
    float (*features)[PAIR_NODE_FEATURES] = (void *)RESULT(float, "hkcf"), *spreads = RESULT(float, "hk");
    Node *olds = SCRATCH(Node, N('k') * nodes), *news = SCRATCH(Node, nodes);
    BEGIN;
    EACH(k, N('k')) read_track(known + 4 * k * nodes, nodes, olds + k * nodes);
    EACH(h, N('h')) {
        read_track(heard + 4 * h * nodes, nodes, news);
        EACH(k, N('k')) *spreads++ = describe_pair(news, olds + k * nodes, nodes, count, features), features += count;
    }
}

typedef struct { float support, centre; int count, nodes[NEAR_NODES], lags[NEAR_NODES]; } Guess;

INLINE float excess(float value, float deviation) { return square(value / deviation) - square(CHANCE_HEIGHT); }

INLINE Guess anywhere(const float (*curves)[BLOCK], const float *deviations, int nodes) {
    float best[NEAR_NODES][BLOCK] = {0}, supports[BLOCK] = {0};
    EACH(i, nodes) {
        float excesses[BLOCK], nearby[2 * BLOCK] = {0};
        EACH(lag, BLOCK) excesses[lag] = excess(curves[i][lag], deviations[i]);
        EACH(lag, BLOCK) if (excesses[lag] > 0) {
            float *reached = nearby + (lag + BLOCK + 1 - NEAR_SAMPLES / 2) % BLOCK;
            EACH(k, NEAR_SAMPLES) reached[k] = larger(reached[k], excesses[lag]);
        }
        EACH(lag, BLOCK) {
            float value = larger(nearby[lag], nearby[BLOCK + lag]);
            UNROLLED(k, NEAR_NODES) {
                const float held = best[k][lag];
                best[k][lag] = larger(held, value), value = smaller(held, value);
            }
        }
    }
    for (int k = NEAR_NODES; k--;) EACH(lag, BLOCK) supports[lag] += best[k][lag];
    const int lag = argmax(supports, BLOCK);
    return (Guess){supports[lag], lag_at(lag) + NEAR_SAMPLES / 4};
}

INLINE Guess at_mouth(const float (*curves)[BLOCK], const float *deviations, int nodes, const float *mouth) {
    Guess guess = {0};
    float sizes[nodes], supports[BLOCK] = {0};
    EACH(i, nodes) sizes[i] = fabsf(mouth[nodes + i]), guess.count += sizes[i] != 0;
    guess.count = top_places(sizes, nodes, lesser(guess.count, NEAR_NODES), guess.nodes);
    EACH(k, guess.count) {
        const int i = guess.nodes[k];
        float twice[2 * BLOCK + 2 * SWAY_SAMPLES];
        EACH(lag, BLOCK) twice[lag] = twice[BLOCK + lag] = excess(curves[i][lag], deviations[i]);
        EACH(lag, 2 * SWAY_SAMPLES) twice[2 * BLOCK + lag] = twice[lag];
        guess.lags[k] = rintf(clipped(mouth[i], -1e6f, 1e6f));
        const float *shifted = twice + (unsigned)(guess.lags[k] - SWAY_SAMPLES) % BLOCK;
        EACH(lag, BLOCK) {
            float most = -KNOWN_BONUS;
            UNROLLED(sway, 2 * SWAY_SAMPLES + 1) most = larger(most, shifted[lag + sway]);
            supports[lag] += most + KNOWN_BONUS;
        }
    }
    const int shift = argmax(supports, BLOCK);
    EACH(k, guess.count) guess.lags[k] += shift;
    guess.support = supports[shift], guess.centre = guess.lags[0] + NEAR_SAMPLES / 4;
    return guess;
}

/* Gives (delay, strength or height; node), and the support. */
KERNEL(find_precursor) {
    const float (*curves)[BLOCK] = (const void *)READ(float, "nL"), *full_scales = READ(float, "n");
    const float *deviations = READ(float, "n"), *mouths = READ(float, "x2n");
    REQUIRE_SOME('n');
    float *results = RESULT(float, "3n"), *support = RESULT(float, "");
    BEGIN;
    const int nodes = N('n');
    float (*found)[nodes] = (void *)results, is_near[BLOCK];
    int near_lags[BLOCK], near_count = 0;
    Guess guess = anywhere(curves, deviations, nodes);
    EACH(m, N('x')) {
        const Guess other = at_mouth(curves, deviations, nodes, mouths + 2 * m * nodes);
        if (other.support > guess.support) guess = other;
    }
    EACH(lag, BLOCK) if ((is_near[lag] = fabsf(wrapped(lag - guess.centre)) < NEAR_SAMPLES)) near_lags[near_count++] = lag;
    EACH(i, nodes) {
        float curve[BLOCK], scores[BLOCK], bonus[BLOCK] = {0};
        int best = 0, has_bonus = 0;
        EACH(k, guess.count) if (guess.nodes[k] == i) EACH(sway, 2 * SWAY_SAMPLES + 3)
            bonus[(unsigned)(guess.lags[k] - SWAY_SAMPLES - 1 + sway) % BLOCK] = KNOWN_BONUS, has_bonus = 1;
        EACH(lag, BLOCK) curve[lag] = is_near[lag] * curves[i][lag] / deviations[i], scores[lag] = square(curve[lag]) + bonus[lag];
        if (has_bonus) best = argmax(scores, BLOCK);
        else EACH(k, near_count) if (scores[near_lags[k]] > scores[0]) best = near_lags[k], scores[0] = scores[best];
        const Peak peak = peak_at(curve, 1, best);
        const float trust = sqrtf(square(peak.height) + bonus[(unsigned)(int)rintf(peak.lag) % BLOCK]) - CHANCE_HEIGHT;
        found[0][i] = peak.lag, found[2][i] = fabsf(peak.height);
        found[1][i] = clipped(clipped(trust, 0, 1) * peak.height * deviations[i] / full_scales[i], -1, 1);
    }
    *support = guess.support;
}

KERNELS(METHOD(changes), METHOD(spread), METHOD(overlap), METHOD(follow), METHOD(by_node),
        METHOD(most_together), METHOD(explain), METHOD(find_precursor))
