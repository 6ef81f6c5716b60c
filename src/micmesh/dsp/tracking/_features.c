/* The features of a window's detections. features_reference.py says the same in numpy, and documents each function. */
#include "_gcc_phat.h"

enum { NODE_FEATURES = 25, SHARED_FEATURES = 13, PITCHES = 24, SLOT_FEATURES = BANDS + PITCHES + CELLS + 10 };
enum { LINK_FEATURES = 11, TWINS = 3, LATEST_SLOTS = 3, NEAREST = 5 };
typedef struct { int first, stop; } Bands;
static const Bands RUMBLE = {0, 2}, LOW = {1, 10}, MIDDLE = {3, 18}, HIGH = {18, BANDS};
static const Bands EVERY = {0, BANDS}, BUT_THE_FIRST = {1, BANDS};

/* A weighted mean, NaNs aside. */
typedef struct { float sum, weight; } Mean;
INLINE void add(Mean *mean, float value, float weight) {
    if (isfinite(value)) mean->sum += value * weight, mean->weight += weight;
}
INLINE float result(Mean mean) { return mean.sum / (mean.weight + 1e-30f); }

INLINE float sum_of(const float *values, Bands bands) {
    float sum = 0;
    for (int b = bands.first; b < bands.stop; b++) sum += values[b];
    return sum;
}

INLINE float mean_of(const float *values, Bands bands) { return sum_of(values, bands) / (bands.stop - bands.first); }
INLINE float power_at(float level_db) { return expf(level_db * (float)(M_LN10 / 10)); }
INLINE float in_db(float power) { return (float)(10 / M_LN10) * logf(power + 1e-30f); }

INLINE float total_db(const float *levels_db, Bands bands) {
    float sum = 0;
    for (int b = bands.first; b < bands.stop; b++) sum += power_at(levels_db[b]);
    return in_db(sum);
}

INLINE void above_the_median(float (*rows)[NODE_FEATURES], int nodes, int feature, float scale) {
    const float median = quantile_of(*rows + feature, nodes, NODE_FEATURES, 0.5);
    EACH(i, nodes) rows[i][feature] = scale * (rows[i][feature] - median);
}

INLINE void tame(float *features, size_t count) {
    for (size_t i = 0; i < count; i++) features[i] = features[i] == features[i] ? clipped(features[i], -6, 6) : 0;
}

/* One node's window, with NaN in the slots that it has not sketched. */
typedef struct {
    const float *levels_db[SLOTS], *usual_db;
    float lifts_db[SLOTS][BANDS], powers[SLOTS][BANDS], totals_db[SLOTS], peaks_db[SLOTS];
    float pitches_hz[SLOTS], voicings[SLOTS], busy_db, floor_db, upper_floor_db;
} Node;

/* `_of_the_nodes` and `_dryness`. */
INLINE void of_the_nodes(const Node *window, int nodes, float (*rows)[NODE_FEATURES]) {
    float usual_steps_db[SLOTS][BANDS], steps_db[nodes];
    EACH(s, SLOTS - 1) for (int b = MIDDLE.first; b < MIDDLE.stop; b++) {
        EACH(i, nodes) steps_db[i] = window[i].levels_db[s + 1][b] - window[i].levels_db[s][b];
        usual_steps_db[s][b] = quantile_of(steps_db, nodes, 1, 0.5);
    }
    EACH(i, nodes) {
        const Node *node = window + i;
        float heard = 0, crest_db = NAN, latest_db[] = {NAN, NAN, NAN};
        Mean lift = {0}, rise = {0}, fall = {0}, lead = {0};
        EACH(s, SLOTS) {
            heard += isfinite(node->totals_db[s]), add(&lift, mean_of(node->lifts_db[s], EVERY), 1);
            crest_db = fmaxf(crest_db, node->peaks_db[s] - node->totals_db[s]);
            if (s >= SLOTS - LATEST_SLOTS)
                EACH(k, 3) latest_db[k] = fmaxf(latest_db[k], mean_of(node->lifts_db[s], (Bands[]){RUMBLE, MIDDLE, HIGH}[k]));
        }
        EACH(s, SLOTS - 1) {
            const float *const *levels_db = node->levels_db + s;
            float sizes_db = 0, sum_db = 0, leads = 0;
            for (int b = MIDDLE.first; b < MIDDLE.stop; b++) {
                const float step_db = levels_db[1][b] - levels_db[0][b];
                sum_db += step_db, sizes_db += fabsf(step_db);
                if (s + 2 == SLOTS) leads = NAN;
                else leads += step_db * usual_steps_db[s + 1][b] - (levels_db[2][b] - levels_db[1][b]) * usual_steps_db[s][b];
            }
            const float bands = MIDDLE.stop - MIDDLE.first;
            add(&rise, (sizes_db + sum_db) / 2 / bands, 1), add(&fall, (sizes_db - sum_db) / 2 / bands, 1);
            add(&lead, leads / bands, 1);
        }
        const float row[SHARED_FEATURES] = {
            heard / SLOTS, mean_of(node->usual_db, LOW) / 5, mean_of(node->usual_db, MIDDLE) / 5, node->upper_floor_db,
            node->busy_db, result(lift) / 3, latest_db[0] / 10, latest_db[1] / 10, latest_db[2] / 10, crest_db,
            result(rise), result(fall), asinhf(result(lead) / 5)};
        memcpy(rows[i], row, sizeof row);
    }
    EACH(k, 5) above_the_median(rows, nodes, (int[]){3, 4, 9, 10, 11}[k], k < 3 ? 0.2f : 1);
}

INLINE void at_the_nodes(const Node *window, int nodes, const float *paths, const float *heights,
                         const float (*shares)[SLOTS], float (*rows)[NODE_FEATURES], const Index *cell_of_band) {
    float weights[SLOTS][BANDS], slot_weights[SLOTS], later[nodes], strongest = 0;
    EACH(s, SLOTS) EACH(b, BANDS) weights[s][b] = square(square(shares[cell_of_band[b]][s]));
    EACH(s, SLOTS) slot_weights[s] = mean_of(weights[s], EVERY);
    EACH(i, nodes) strongest = larger(strongest, fabsf(paths[nodes + i]));
    arrivals(paths, nodes, later);
    EACH(i, nodes) {
        const Node *node = window + i;
        float lifts_db[BANDS] = {0}, powers[BANDS] = {0}, counted[BANDS] = {0}, size = fabsf(paths[nodes + i]);
        Mean voicing = {0};
        EACH(s, SLOTS) if (isfinite(node->peaks_db[s])) {
            EACH(b, BANDS) lifts_db[b] += weights[s][b] * node->lifts_db[s][b];
            EACH(b, BANDS) powers[b] += weights[s][b] * node->powers[s][b], counted[b] += weights[s][b];
            add(&voicing, node->voicings[s], slot_weights[s]);
        }
#define WEIGHTED(sums, bands) result((Mean){sum_of(sums, bands), sum_of(counted, bands)})
        const float own_db = rows[i][0] ? in_db(WEIGHTED(powers, BUT_THE_FIRST)) : NAN;
        const float row[NODE_FEATURES - SHARED_FEATURES] = {
            3 * size, size / (strongest + 1e-6f), paths[nodes + i] < 0, heights[i] / 8, later[i], fabsf(later[i]),
            own_db, (own_db - node->upper_floor_db) / 20, WEIGHTED(lifts_db, LOW) / 3, WEIGHTED(lifts_db, MIDDLE) / 3,
            WEIGHTED(lifts_db, HIGH) / 3, result(voicing)};
        memcpy(rows[i] + SHARED_FEATURES, row, sizeof row);
    }
    above_the_median(rows, nodes, SHARED_FEATURES + 6, 0.2f), above_the_median(rows, nodes, NODE_FEATURES - 1, 5);
}

INLINE void by_slot(const Node *window, int nodes, const float *heights, const float (*shares)[SLOTS],
                    float (*rows)[SLOT_FEATURES]) {
    int nearest[NEAREST];
    const int count = top_places(heights, nodes, NEAREST, nearest);
    float levels_db[SLOTS][BANDS], totals_db[SLOTS];
    EACH(s, SLOTS) {
        Mean means[6] = {0}, levels[BANDS] = {0}, pitches[PITCHES] = {0};
        EACH(k, count) {
            const Node *node = window + nearest[k];
            const float ratio = heights[nearest[k]] / heights[nearest[0]], weight = square(ratio * ratio * ratio);
            const float log_pitch = logf(node->pitches_hz[s]), heard_db = node->totals_db[s];
            const float glide = s ? fabsf(log_pitch - logf(node->pitches_hz[s - 1])) : NAN;
            const float values[] = {heard_db - node->floor_db, heard_db - node->busy_db, node->peaks_db[s] - heard_db,
                                    node->voicings[s], expf(-glide / 0.01f), expf(-glide / 0.1f)};
            EACH(f, 6) add(means + f, values[f], weight);
            EACH(b, BANDS) add(levels + b, node->levels_db[s][b] - node->usual_db[b], weight);
            EACH(p, PITCHES) {
                const float distance = square((log_pitch - logf(70) - p * logf(390 / 70.0f) / (PITCHES - 1)) / 0.08f);
                add(pitches + p, (distance > 30 ? 0 : expf(-distance)) * node->voicings[s], weight);
            }
        }
        float *row = rows[s], share = 0, change_db = 0;
        EACH(b, BANDS) levels_db[s][b] = result(levels[b]), change_db += fabsf(levels_db[s][b] - levels_db[s - !!s][b]);
        totals_db[s] = total_db(levels_db[s], EVERY);
        EACH(c, CELLS) share += row[10 + c] = shares[c][s];
        EACH(b, BANDS) row[10 + CELLS + b] = (levels_db[s][b] - totals_db[s]) / 10 + 2;
        EACH(p, PITCHES) row[10 + CELLS + BANDS + p] = 3 * result(pitches[p]);
        const float first[10] = {share / CELLS, 0, result(means[0]) / 20, result(means[1]) / 10, result(means[2]) / 5 - 2,
                                 3 * result(means[3]), result(means[4]), result(means[5]), change_db / BANDS / 5,
                                 2.0f * s / (SLOTS - 1) - 1};
        memcpy(row, first, sizeof first);
    }
    EACH(s, SLOTS) rows[s][1] = (totals_db[s] - totals_db[argmax(totals_db, SLOTS)]) / 10;
}

KERNEL(alone) {
    const void *sketched[4] = {READ(float, "SnB")};
    EACH(k, 3) sketched[1 + k] = READ(float, "Sn");
    const float (*floors_db)[BANDS] = (const void *)READ(float, "nB"), (*usual_db)[BANDS] = (const void *)READ(float, "nB");
    const float *busy_db = READ(float, "n");
    const Index *cell_of_band = INDICES("B", CELLS);
    const float *paths = READ(float, "d2n"), *heights = READ(float, "dn");
    const float (*shares)[CELLS][SLOTS] = (const void *)READ(float, "dCS");
    REQUIRE_SOME('n');
    N('f') = NODE_FEATURES, N('g') = SLOT_FEATURES;
    void *described = RESULT(float, "dnf"), *shared = SCRATCH(float, N('n') * NODE_FEATURES);
    float (*slots)[SLOTS][SLOT_FEATURES] = (void *)RESULT(float, "dSg"), medians_db[SLOTS][BANDS];
    Node *window = SCRATCH(Node, N('n'));
    BEGIN;
    const int nodes = N('n');
    const float (*levels_db)[nodes][BANDS] = sketched[0], (*peaks_db)[nodes] = sketched[1];
    const float (*pitches_hz)[nodes] = sketched[2], (*voicings)[nodes] = sketched[3];
    float (*by_node)[nodes][NODE_FEATURES] = described;
    EACH(s, SLOTS) EACH(b, BANDS) medians_db[s][b] = quantile_of(levels_db[s][0] + b, nodes, BANDS, 0.5);
    EACH(i, nodes) {
        Node *node = window + i;
        node->usual_db = usual_db[i], node->busy_db = busy_db[i];
        node->floor_db = total_db(floors_db[i], EVERY), node->upper_floor_db = total_db(floors_db[i], BUT_THE_FIRST);
        EACH(s, SLOTS) {
            EACH(b, BANDS) node->lifts_db[s][b] = levels_db[s][i][b] - medians_db[s][b] - usual_db[i][b];
            EACH(b, BANDS) node->powers[s][b] = power_at(levels_db[s][i][b]);
            node->levels_db[s] = levels_db[s][i], node->totals_db[s] = in_db(sum_of(node->powers[s], EVERY));
            node->peaks_db[s] = peaks_db[s][i], node->pitches_hz[s] = pitches_hz[s][i], node->voicings[s] = voicings[s][i];
        }
    }
    of_the_nodes(window, nodes, shared);
    EACH(d, N('d')) {
        memcpy(by_node[d], shared, sizeof *by_node);
        at_the_nodes(window, nodes, paths + 2 * d * nodes, heights + d * nodes, shares[d], by_node[d], cell_of_band);
        by_slot(window, nodes, heights + d * nodes, shares[d], slots[d]);
        tame(*by_node[d], nodes * NODE_FEATURES), tame(*slots[d], SLOTS * SLOT_FEATURES);
    }
}

/* Of two beams: at once, and also with the second's next block. */
typedef struct { Peak at_once, ahead; } Likeness;

/* Each detection has two beams, as `read_beam` gives them. */
INLINE void compare(int count, const Beam *beams, Likeness (*likenesses)[count]) {
    Spectrum crosses[3][LANES] ALIGNED;
    int pairs[LANES][2], held = 0;
    EACH(a, count) for (int b = a + 1; b < count; b++) {
        EACH(k, 3) EACH(r, RUN) cross_rows(beams[2 * a + (k == 2)][r], beams[2 * b + (k == 1)][r], &crosses[k][held], r);
        for (int k = 1; k < 3; k++) EACH(bin, BINS)
            crosses[k][held].re[bin] += crosses[0][held].re[bin], crosses[k][held].im[bin] += crosses[0][held].im[bin];
        pairs[held][0] = a, pairs[held++][1] = b;
        if (held < LANES && a < count - 2) continue;
        Real curves[BLOCK] ALIGNED;
        Peak peaks[3][LANES];
        EACH(k, 3) correlate(crosses[k], held, curves), find_peaks(curves, NULL, all(0), peaks[k]);
        EACH(p, held) {
            likenesses[pairs[p][0]][pairs[p][1]] = (Likeness){peaks[0][p], peaks[1][p]};
            likenesses[pairs[p][1]][pairs[p][0]] = (Likeness){{-peaks[0][p].lag, peaks[0][p].height}, peaks[2][p]};
        }
        held = 0;
    }
}

INLINE float dot(const float *one, const float *other, int count) {
    float sum = 0;
    EACH(i, count) sum += one[i] * other[i];
    return sum;
}

KERNEL(twins) {
    const void *given = READ(float, "d2n");
    const float (*shares)[CELLS * SLOTS] = (const void *)READ(float, "dCS");
    const Pair *signals = READ(Pair, "dFS");
    const float *certainties = READ(float, "d");
    REQUIRE_SOME('d'), REQUIRE_SOME('n');
    const int count = N('d'), nodes = N('n');
    N('t') = TWINS, N('f') = LINK_FEATURES;
    Index (*places)[TWINS] = (void *)RESULT(Index, "dt");
    float (*links)[TWINS][LINK_FEATURES] = (void *)RESULT(float, "dtf");
    Beam *beams = SCRATCH(Beam, 2 * count);
    void *table = SCRATCH(Likeness, (size_t)count * count);
    BEGIN;
    const float (*paths)[2][nodes] = given;
    float sizes[count], share_sizes[count], strongest[count], strengths[nodes];
    Likeness (*likenesses)[count] = table;
    EACH(a, count) {
        Real power = {0};
        read_beam(signals + a * BINS * SLOTS, beams + 2 * a);
        EACH(r, RUN) EACH(v, VECTORS) power += power_of(beams[2 * a][r][v]);
        EACH(i, nodes) strengths[i] = fabsf(paths[a][1][i]);
        sizes[a] = sqrtf(total(power)) + 1e-3f, strongest[a] = paths[a][0][argmax(strengths, nodes)];
        share_sizes[a] = sqrtf(dot(shares[a], shares[a], CELLS * SLOTS)) + 1e-9f, likenesses[a][a] = (Likeness){0};
    }
    compare(count, beams, likenesses), memset(links, 0, count * sizeof *links);
    EACH(a, count) {
        float coherences[count][3], sums[count];
        int likest[TWINS];
        EACH(b, count) {
            const Peak peaks[] = {likenesses[a][b].at_once, likenesses[a][b].ahead, likenesses[b][a].ahead};
            EACH(k, 3) coherences[b][k] = 5 * fabsf(peaks[k].height) / (sizes[a] * sizes[b]);
            sums[b] = a == b ? -1 : coherences[b][0] + coherences[b][1] + coherences[b][2];
        }
        const int found = top_places(sums, count, lesser(TWINS, count - 1), likest);
        EACH(k, TWINS) places[a][k] = k < found ? likest[k] : count - 1;
        EACH(k, found) {
            const int b = likest[k];
            const float later = wrapped(likenesses[a][b].at_once.lag + strongest[a] - strongest[b]), *its = coherences[b];
            const float louder = logf(certainties[b] / certainties[a]);
            float covered = 0;
            EACH(i, nodes) covered += smaller(fabsf(paths[a][1][i]), fabsf(paths[b][1][i])) * fabsf(paths[a][1][i]);
            const float link[LINK_FEATURES] = {
                1, its[0], its[1], its[2], 2 * (its[1] - its[2]), asinhf(later / 30) / 2, fabsf(later) / 256,
                dot(shares[a], shares[b], CELLS * SLOTS) / (share_sizes[a] * share_sizes[b]),
                covered / dot(paths[a][1], paths[a][1], nodes), louder, louder > 0};
            memcpy(links[a][k], link, sizeof link);
        }
    }
    tame(**links, count * TWINS * LINK_FEATURES);
}

KERNEL(quantile) {
    const float *values = READ(float, "xny");
    const double *share = READ(double, "");
    REQUIRE_SOME('n'), REQUIRE(*share >= 0 && *share <= 1);
    float *out = RESULT(float, "xy");
    BEGIN;
    EACH(x, N('x')) EACH(y, N('y')) *out++ = quantile_of(values + x * N('n') * N('y') + y, N('n'), N('y'), *share);
}

KERNELS(METHOD(alone), METHOD(twins), METHOD(quantile))
