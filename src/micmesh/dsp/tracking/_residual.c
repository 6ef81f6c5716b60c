/* The detector's arithmetic. residual_reference.py says the same in numpy, and documents each function.
 *
 * Paths are (delay or strength, node). The phasors are a row for each (bin of a cell, node), so all nodes' rows of one
 * bin stay in the first-level cache while every beam is made of them. */
#include "_gcc_phat.h"

/* The phasors, and a row for each node that says which of them are present. */
#define TAKE_WINDOW \
    Phasors *phasors = (Phasors *)CHANGE(float, "Rn2SC"); \
    const Row *present = (const Row *)READ(float, "nSC"); \
    const int nodes = N('n'); \
    REQUIRE_SOME('n')

enum { PAIR_LAGS = 100, LAG_VECTORS = (PAIR_LAGS + LANES - 1) / LANES, PAIRS_AT_ONCE = LANES == 16 ? 12 : 6 };
static const float PAIR_LAG_STEP = 1.5f, CHANCE_PATH = 3.8f;

static Complex pair_turns[LAG_VECTORS][BINS] ALIGNED;
static float near_bonus[BLOCK];

__attribute__((constructor)) static void prepare(void) {
    EACH(i, BLOCK) near_bonus[i] = fabsf(lag_at(i)) < 80 ? 7 * expf(-square(lag_at(i) / 14)) : 0;
    EACH(lag, PAIR_LAGS) EACH(bin, BINS) {
        const double angle = 2 * M_PI / BLOCK * (FIRST_BIN + bin) * lag * PAIR_LAG_STEP;
        Complex *turns = &pair_turns[lag / LANES][bin % RUN * CELLS + bin / RUN];
        turns->re[lag % LANES] = cos(angle), turns->im[lag % LANES] = sin(angle);
    }
}

/* What undoes one node's delay, at one bin of each cell after another. */
typedef struct { Complex at[PARTS]; float step[2], strength; int node; } ALIGNED Steering;

/* The whole steps are tabled, and the rest is under 0.0031 radians. */
INLINE void fine_turn(double steps, float *phasor) {
    const double whole = rint(steps);
    const unsigned at = (unsigned)(int)whole % BLOCK;
    const float rest = 2 * M_PI / BLOCK * (steps - whole), nearly = 1 - rest * rest / 2;
    phasor[0] = cosines[at] * nearly - sines[at] * rest, phasor[1] = sines[at] * nearly + cosines[at] * rest;
}

INLINE void aim(Steering *steering, int node, float delay, float strength) {
    float at[2], by[2], lanes[2][2 * CELLS];
    delay = clipped(delay, -1e6f, 1e6f);
    fine_turn(delay, steering->step), fine_turn((double)delay * FIRST_BIN, at), fine_turn((double)delay * RUN, by);
    EACH(c, CELLS) {
        const float re = lanes[0][c] = lanes[0][CELLS + c] = at[0], im = lanes[1][c] = lanes[1][CELLS + c] = at[1];
        at[0] = re * by[0] - im * by[1], at[1] = re * by[1] + im * by[0];
    }
    EACH(p, PARTS) steering->at[p].re = load(lanes[0] + p * LANES), steering->at[p].im = load(lanes[1] + p * LANES);
    steering->node = node, steering->strength = strength;
}

/* At the nodes that have a path. Returns how many do. */
INLINE int aim_all(Steering *steerings, const float *paths, int nodes) {
    int count = 0;
    EACH(i, nodes) if (paths[nodes + i]) aim(steerings + count++, i, paths[i], paths[nodes + i]);
    return count;
}

INLINE void advance(Steering *steerings, int count) {
    for (Steering *it = steerings; it < steerings + count; it++)
        UNROLLED(p, PARTS) it->at[p] = product(it->at[p], (Complex){all(it->step[0]), all(it->step[1])});
}

/* One row of a beam. */
INLINE void add_up(const Phasors *phasors, const Steering *steerings, int count, Phasors beam) {
    for (int first = 0; first < VECTORS; first += 4) {
        Complex sums[4] = {0};
        for (const Steering *it = steerings; it < steerings + count; it++) UNROLLED(v, 4)
            sums[v] = plus_product(sums[v], phasors[it->node][first + v], scaled(it->at[v % PARTS], all(it->strength)));
        UNROLLED(v, 4) beam[first + v].re = sums[v].re, beam[first + v].im = sums[v].im;
    }
}

/* The power that the beam has by chance. */
INLINE void find_norms(const Row *present, const float *strengths, int nodes, Row norms) {
    EACH(v, VECTORS) norms[v] = all(0);
    EACH(i, nodes) EACH(v, VECTORS) norms[v] += present[i][v] * square(strengths[i]);
}

INLINE Real share(Real levels) { return 1 - 1 / at_least(levels, all(1)); }

/* Gives the phasors, their weights, each cell's mean of those, and the greatest mean of any node. */
KERNEL(unpack) {
    const uint8_t (*phases)[CELLS][RUN / 4] = (const void *)READ(int8_t, "SnP");
    const Row *present = (const Row *)READ(float, "nSC");
    const float (*band_weights)[BANDS] = (const void *)READ(float, "SnB");
    const Index *band_of_bin = INDICES("F", BANDS);
    Phasors *phasors = (Phasors *)RESULT(float, "Rn2SC");
    Row *bin_weights = (Row *)RESULT(float, "RnSC"), *weights = (Row *)RESULT(float, "nSC");
    Real *audible = (Real *)RESULT(float, "SC");
    BEGIN;
    const int nodes = N('n');
    memset(weights, 0, nodes * sizeof(Row)), memset(audible, 0, sizeof(Row));
    EACH(byte, RUN / 4) EACH(i, nodes) {
        uint32_t codes[SLOTS][CELLS];
        EACH(s, SLOTS) EACH(c, CELLS) codes[s][c] = phases[s * nodes + i][c][byte];
        EACH(v, VECTORS) UNROLLED(bit, 8) {
            const Unsigned signs = ((Unsigned *)codes)[v] >> (7 - bit) << 31;
            ((Unsigned *)&phasors[(4 * byte + bit / 2) * nodes + i][v])[bit % 2] = signs | (Unsigned)(present[i][v] * (float)M_SQRT1_2);
        }
    }
    EACH(r, RUN) EACH(i, nodes) {
        float *restrict row = (float *)bin_weights[r * nodes + i];
        EACH(c, CELLS) EACH(s, SLOTS) row[s * CELLS + c] = band_weights[s * nodes + i][band_of_bin[RUN * c + r]];
    }
    EACH(r, RUN) EACH(i, nodes) EACH(v, VECTORS) weights[i][v] += bin_weights[r * nodes + i][v];
    EACH(i, nodes) EACH(v, VECTORS) audible[v] = at_least(weights[i][v] /= (float)RUN, audible[v]);
}

typedef struct { Row powers; int count; } ALIGNED Level;

KERNEL(beam_levels) {
    TAKE_WINDOW;
    const Real *audible = (const Real *)READ(float, "SC");
    const float *hints = READ(float, "h2n");
    float *levels = RESULT(float, "h"), audibility = 1;
    Steering *steerings = SCRATCH(Steering, N('h') * nodes);
    Level *each = SCRATCH(Level, N('h'));
    BEGIN;
    EACH(h, N('h')) each[h] = (Level){.count = aim_all(steerings + h * nodes, hints + 2 * h * nodes, nodes)};
    EACH(r, RUN) EACH(h, N('h')) {
        Phasors beam ALIGNED;
        add_up(phasors + r * nodes, steerings + h * nodes, each[h].count, beam), advance(steerings + h * nodes, each[h].count);
        EACH(v, VECTORS) each[h].powers[v] += power_of(beam[v]);
    }
    EACH(v, VECTORS) audibility += total(audible[v] * audible[v]);
    EACH(h, N('h')) {
        Real sum = {0}, norms[VECTORS];
        find_norms(present, hints + (2 * h + 1) * nodes, nodes, norms);
        EACH(v, VECTORS) sum += audible[v] * (each[h].powers[v] / (float)RUN - norms[v]) / (norms[v] + 1e-6f);
        levels[h] = total(sum) * sqrtf(RUN / audibility);
    }
}

typedef struct {
    Row trusted;     /* at first, its products with the beam */
    Real own[PARTS]; /* its share of its cross-spectrum */
    float full_scale;
} ALIGNED Say;

/* `_against_the_others`, with the gains in the place of the strengths of `paths`. */
APART void against_the_others(int nodes, const Phasors *phasors, const Row *present, const Row *weights, const float *paths,
                              Steering *restrict steerings, Say *restrict says, Spectrum *restrict crosses) {
    Beam beam ALIGNED;
    Row beam_powers = {0}, norms;
    const int count = aim_all(steerings, paths, nodes);
    find_norms(present, paths + nodes, nodes, norms), memset(says, 0, nodes * sizeof *says);
    EACH(r, RUN) {
        add_up(phasors + r * nodes, steerings, count, beam[r]);
        EACH(v, VECTORS) beam_powers[v] += power_of(beam[r][v]);
        EACH(k, count) UNROLLED(v, VECTORS) {
            const int i = steerings[k].node;
            const Complex aligned = product(phasors[r * nodes + i][v], steerings[k].at[v % PARTS]);
            says[i].trusted[v] = says[i].trusted[v] + aligned.re * beam[r][v].re + aligned.im * beam[r][v].im;
        }
        advance(steerings, count);
    }
    EACH(i, nodes) {
        Real full_scale = {0}, *trusted = says[i].trusted;
        EACH(v, VECTORS) {
            const Real gain = all(paths[nodes + i]), own = present[i][v] * gain;
            const Real powers = at_least((beam_powers[v] - 2 * gain * trusted[v]) / (float)RUN + own * own, all(1e-6f));
            trusted[v] = at_least(share(powers / (norms[v] - own * own + 1e-4f)), all(0.02f)) * weights[i][v];
            says[i].own[v % PARTS] += own * trusted[v], full_scale += trusted[v] * root(powers);
        }
        says[i].full_scale = RUN * total(full_scale) + 1e-6f;
        aim(steerings + i, i, paths[i], 1);
    }
    EACH(r, RUN) {
        EACH(i, nodes) {
            Complex sums[PARTS] = {0};
            UNROLLED(v, VECTORS) {
                const Complex heard = scaled(phasors[r * nodes + i][v], says[i].trusted[v]);
                sums[v % PARTS] = plus_product(sums[v % PARTS], heard, conjugate(beam[r][v]));
            }
            UNROLLED(p, PARTS) sums[p] = product(sums[p], steerings[i].at[p]), sums[p].re -= says[i].own[p];
            store_sums(crosses + i, r, sums);
        }
        advance(steerings, nodes);
    }
}

/* Changes the paths. Gives their heights, and whether two or more are left. */
KERNEL(refine) {
    TAKE_WINDOW;
    const Row *weights = (const Row *)READ(float, "nSC");
    float *delays = CHANGE(float, "2n");
    const int rounds = INTEGER(1, 100);
    float *heights = RESULT(float, "n");
    bool *is_found = RESULT(bool, "");
    Spectrum *crosses = SCRATCH(Spectrum, nodes);
    Steering *steerings = SCRATCH(Steering, nodes);
    Say *says = SCRATCH(Say, nodes);
    BEGIN;
    float *strengths = delays + nodes, most = INFINITY, sizes[nodes];
    for (int round = 0; round < rounds && most; round++) {
        EACH(i, nodes) strengths[i] = clipped(strengths[i], -most, most);
        against_the_others(nodes, phasors, present, weights, delays, steerings, says, crosses);
        BY_VECTOR(first, nodes) {
            const int count = lesser(nodes - first, LANES);
            Real curves[BLOCK] ALIGNED, deviations = {0}, amounts = {0};
            Peak peaks[LANES];
            EACH(l, count) deviations[l] = chance(crosses + first + l), amounts[l] = strengths[first + l] != 0;
            correlate(crosses + first, count, curves);
            find_peaks(curves, near_bonus, amounts * deviations * deviations, peaks);
            EACH(l, count) {
                const int i = first + l;
                const float height = peaks[l].height / deviations[l];
                const float bonus = amounts[l] * near_bonus[(unsigned)(int)peaks[l].lag % BLOCK];
                const float trust = clipped(sqrtf(height * height + bonus) - CHANCE_PATH, 0, 1);
                delays[i] = wrapped(delays[i] + peaks[l].lag), heights[i] = fabsf(height);
                strengths[i] = clipped(trust * peaks[l].height / says[i].full_scale, -1, 1), sizes[i] = fabsf(strengths[i]);
            }
        }
        int strongest[2];
        most = sizes[strongest[top_places(sizes, nodes, 2, strongest) - 1]];
    }
    *is_found = most > 0;
}

KERNEL(take_out) {
    TAKE_WINDOW;
    const Real *audible = (const Real *)READ(float, "SC");
    const float *paths = READ(float, "2n");
    float *shares = RESULT(float, "CS");
    Pair *weighted = RESULT(Pair, "FS");
    Steering *steerings = SCRATCH(Steering, nodes);
    BEGIN;
    Beam beam ALIGNED;
    Row norms, heard, weights, excess;
    const int count = aim_all(steerings, paths, nodes);
    find_norms(present, paths + nodes, nodes, norms);
    EACH(r, RUN) add_up(phasors + r * nodes, steerings, count, beam[r]), advance(steerings, count);
    EACH(v, VECTORS) {
        Real powers = {0}, norm = norms[v] + 1e-6f;
        EACH(r, RUN) powers += power_of(beam[r][v]);
        const Real levels = at_least(powers / ((float)RUN * norm), all(1));
        heard[v] = share(levels) * audible[v], weights[v] = heard[v] * share(levels) / root(levels * norm);
        excess[v] = (1 - 1 / root(levels)) / norm;
    }
    EACH_CELL(v, l, s, c) shares[c * SLOTS + s] = heard[v][l];
    EACH(r, RUN) EACH_CELL(v, l, s, c)
        weighted[(RUN * c + r) * SLOTS + s] = (Pair){beam[r][v].re[l] * weights[v][l], beam[r][v].im[l] * weights[v][l]};
    aim_all(steerings, paths, nodes);
    EACH(r, RUN) {
        for (const Steering *it = steerings; it < steerings + count; it++) EACH(v, VECTORS) {
            Complex *phasor = &phasors[r * nodes + it->node][v];
            const Complex left = plus_product(*phasor, beam[r][v], scaled(conjugate(it->at[v % PARTS]), -it->strength * excess[v]));
            const Real size = present[it->node][v] / root(power_of(left) + 1e-9f);
            phasor->re = left.re * size, phasor->im = left.im * size;
        }
        advance(steerings, count);
    }
}

INLINE void find_overlaps(const float *source, int nodes, float (*overlaps)[BLOCK]) {
    float sizes[nodes], later[3] = {0};
    int strongest[3] = {0};
    EACH(i, nodes) sizes[i] = fabsf(source[nodes + i]);
    const int count = top_places(sizes, nodes, 3, strongest);
    EACH(k, count) later[k] = wrapped(source[strongest[k]] - source[strongest[0]]);
    const float median = count < 3 ? later[1] / 2 : clipped(0, smaller(later[1], later[2]), larger(later[1], later[2]));
    EACH(lag, BLOCK) {
        const float lead = wrapped(source[strongest[0]] + median - lag - BLOCK / 2) + BLOCK / 2, angle = M_PI / BLOCK * lead;
        if (!(lead > 150 && lead < 700)) continue;
        const float same = ((float)M_PI - angle) * cosf(angle) + sinf(angle), next = sinf(angle) - angle * cosf(angle);
        const float size = sqrtf(same * same + next * next);
        overlaps[0][lag] = same / size, overlaps[1][lag] = next / size;
    }
}

KERNEL(leads) {
    TAKE_WINDOW;
    const Row *bin_weights = (const Row *)READ(float, "RnSC");
    const Pair *signal = READ(Pair, "FS");
    const float *source = READ(float, "2n");
    const int is_weighted = INTEGER(0, 1);
    float *curves = RESULT(float, "nL"), *full_scales = RESULT(float, "n"), *deviations = RESULT(float, "n");
    Spectrum *crosses = SCRATCH(Spectrum, 2 * nodes);
    BEGIN;
    Beam beams[2] ALIGNED;
    Row sizes[RUN];
    float overlaps[2][BLOCK] = {0};
    read_beam(signal, beams), find_overlaps(source, nodes, overlaps);
    EACH(r, RUN) EACH(v, VECTORS) sizes[r][v] = root(power_of(beams[0][r][v]));
    EACH(i, nodes) {
        Real full_scale = {0};
        EACH(r, RUN) {
            Phasors heard;
            UNROLLED(v, VECTORS) {
                Real weights = present[i][v];
                if (is_weighted) weights *= bin_weights[r * nodes + i][v];
                heard[v] = scaled(phasors[r * nodes + i][v], weights), full_scale += weights * sizes[r][v];
            }
            UNROLLED(late, 2) cross_rows(heard, beams[late][r], crosses + late * nodes + i, r);
        }
        full_scales[i] = total(full_scale) + 1e-6f, deviations[i] = chance(crosses + i);
    }
    BY_VECTOR(first, nodes) {
        const int count = lesser(nodes - first, LANES);
        Real each[2][BLOCK] ALIGNED, ratios = {0};
        EACH(l, count) ratios[l] = deviations[first + l] / chance(crosses + nodes + first + l);
        EACH(late, 2) correlate(crosses + late * nodes + first, count, each[late]);
        EACH(lag, BLOCK) each[0][lag] = each[0][lag] * overlaps[0][lag] + each[1][lag] * ratios * overlaps[1][lag];
        BY_VECTOR(lag, BLOCK) EACH(l, count) EACH(k, LANES) curves[(first + l) * BLOCK + lag + k] = each[0][lag + k][l];
    }
}

/* The cosines sum a cross-spectrum's real parts and the sines its imaginary ones, which gives a lag and its opposite. */
APART void scan_lags(const Spectrum *crosses, Peak *peaks) {
    Real even[PAIRS_AT_ONCE][LAG_VECTORS], odd[PAIRS_AT_ONCE][LAG_VECTORS];
    EACH(v, LAG_VECTORS) {
        Real evens[PAIRS_AT_ONCE], odds[PAIRS_AT_ONCE];
        UNROLLED(p, PAIRS_AT_ONCE) evens[p] = odds[p] = (Real){0};
        ROLLED(bin, BINS) UNROLLED(p, PAIRS_AT_ONCE)
            evens[p] += crosses[p].re[bin] * pair_turns[v][bin].re, odds[p] += crosses[p].im[bin] * pair_turns[v][bin].im;
        UNROLLED(p, PAIRS_AT_ONCE) even[p][v] = evens[p], odd[p][v] = odds[p];
    }
    EACH(p, PAIRS_AT_ONCE) {
        /* The bits of floats that are not negative are in the same order as their values. */
        union { Bits vectors[LAG_VECTORS]; int32_t bits[LAG_VECTORS * LANES]; } sizes;
        int32_t most = 0, best = PAIR_LAGS - 1;
        EACH(v, LAG_VECTORS)
            sizes.vectors[v] = (Bits)((Real)((Bits)even[p][v] & INT32_MAX) + (Real)((Bits)odd[p][v] & INT32_MAX));
        EACH(lag, LAG_VECTORS * LANES) most = sizes.bits[lag] > most ? sizes.bits[lag] : most;
        EACH(lag, LAG_VECTORS * LANES) {
            const int32_t place = sizes.bits[lag] == most ? lag : PAIR_LAGS;
            best = place < best ? place : best;
        }
        const float real = even[p][best / LANES][best % LANES], imaginary = odd[p][best / LANES][best % LANES];
        peaks[p] = (Peak){copysignf(PAIR_LAG_STEP * best, -imaginary * real), real + copysignf(imaginary, real)};
    }
}

KERNEL(pair_peaks) {
    const Phasors *phasors = (const Phasors *)READ(float, "Rn2SC");
    const Row *bin_weights = (const Row *)READ(float, "RnSC");
    float *heights = RESULT(float, "nn"), *lags = RESULT(float, "nn");
    Beam *weighted = SCRATCH(Beam, N('n'));
    BEGIN;
    const int nodes = N('n');
    Spectrum crosses[PAIRS_AT_ONCE] ALIGNED = {0};
    int pairs[PAIRS_AT_ONCE][2], held = 0;
    EACH(r, RUN) EACH(i, nodes) EACH(v, VECTORS) weighted[i][r][v] = scaled(phasors[r * nodes + i][v], bin_weights[r * nodes + i][v]);
    EACH(a, nodes) heights[a * nodes + a] = lags[a * nodes + a] = 0;
    EACH(a, nodes) for (int b = a + 1; b < nodes; b++) {
        EACH(r, RUN) cross_rows(weighted[a][r], weighted[b][r], crosses + held, r);
        pairs[held][0] = a * nodes + b, pairs[held++][1] = b * nodes + a;
        if (held < PAIRS_AT_ONCE && a < nodes - 2) continue;
        Peak peaks[PAIRS_AT_ONCE];
        scan_lags(crosses, peaks);
        EACH(p, held) {
            heights[pairs[p][0]] = heights[pairs[p][1]] = peaks[p].height / chance(crosses + p);
            lags[pairs[p][0]] = peaks[p].lag, lags[pairs[p][1]] = -peaks[p].lag;
        }
        held = 0;
    }
}

KERNELS(METHOD(unpack), METHOD(beam_levels), METHOD(refine), METHOD(take_out), METHOD(leads), METHOD(pair_peaks))
