/* The detector's arithmetic. residual_reference.py says the same in numpy, and documents each function.
 *
 * Paths are (delay or strength, node). The phasors are (run, node, slot), so those of one vector of bins stay in the
 * first-level cache while every beam is made of them. */
#include "_gcc_phat.h"

#define WINDOW(access) "f" access "RnS2C f<nS " /* the phasors, and which are present */
#define READ_WINDOW \
    const int nodes = n['n']; \
    Complex (*phasors)[nodes][SLOTS] = arrays[0]; \
    const float (*present)[SLOTS] = arrays[1]

#ifndef LANES
#define LANES 8
#endif
typedef float Lags __attribute__((vector_size(4 * LANES)));
typedef int32_t LagBits __attribute__((vector_size(4 * LANES)));
enum { PAIR_LAGS = 100, LAG_VECTORS = (PAIR_LAGS + LANES - 1) / LANES, PAIRS_AT_ONCE = LANES == 16 ? 12 : 6 };
static const float PAIR_LAG_STEP = 1.5f, CHANCE_PATH = 3.8f;

static Lags pair_turns[LAG_VECTORS][RUN][CELLS][2];
static float near_bonus[BLOCK];

static void prepare(void) {
    prepare_turns();
    EACH(i, BLOCK) near_bonus[i] = fabsf(lag_at(i)) < 80 ? 7 * expf(-square(lag_at(i) / 14)) : 0;
    EACH(lag, PAIR_LAGS) EACH(bin, BINS) {
        const double angle = 2 * M_PI / BLOCK * (FIRST_BIN + bin) * lag * PAIR_LAG_STEP;
        Lags *turns = pair_turns[lag / LANES][bin % RUN][bin / RUN];
        turns[0][lag % LANES] = cos(angle), turns[1][lag % LANES] = sin(angle);
    }
}

/* What undoes one node's delay, at one vector of bins after another. */
typedef struct { Complex at; float step[2], strength; int node; } __attribute__((aligned(32))) Steering;

/* The whole steps are tabled, and the rest is under 0.0031 radians. */
INLINE void fine_turn(double steps, float *phasor) {
    const double whole = rint(steps);
    const unsigned at = (unsigned)(int)whole % BLOCK;
    const float rest = 2 * M_PI / BLOCK * (steps - whole), nearly = 1 - rest * rest / 2;
    phasor[0] = cosines[at] * nearly - sines[at] * rest, phasor[1] = sines[at] * nearly + cosines[at] * rest;
}

INLINE void aim(Steering *steering, int node, float delay, float strength) {
    float at[2], by[2];
    delay = clipped(delay, -1e6f, 1e6f);
    fine_turn(delay, steering->step), fine_turn((double)delay * FIRST_BIN, at), fine_turn((double)delay * RUN, by);
    EACH(c, CELLS) {
        const float re = steering->at.re[c] = at[0], im = steering->at.im[c] = at[1];
        at[0] = re * by[0] - im * by[1], at[1] = re * by[1] + im * by[0];
    }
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
        it->at = product(it->at, (Complex){all(it->step[0]), all(it->step[1])});
}

/* For one vector of bins. */
INLINE void add_up(const Complex (*phasors)[SLOTS], const Steering *steerings, int count, Complex *beam) {
    for (int first = 0; first < SLOTS; first += 4) {
        Complex sums[4] = {0};
        for (const Steering *it = steerings; it < steerings + count; it++) {
            const Complex by = scaled(it->at, all(it->strength));
            UNROLLED(s, 4) sums[s] = plus_product(sums[s], phasors[it->node][first + s], by);
        }
        UNROLLED(s, 4) beam[first + s].re = sums[s].re, beam[first + s].im = sums[s].im;
    }
}

/* The power that the beam has by chance, in each slot. */
INLINE void find_norms(const float (*present)[SLOTS], const float *strengths, int nodes, float *norms) {
    EACH(s, SLOTS) norms[s] = 0;
    EACH(i, nodes) EACH(s, SLOTS) norms[s] += present[i][s] * square(strengths[i]);
}

INLINE Real share(Real levels) { return 1 - 1 / at_least(levels, 1); }

LOOP(load, WINDOW(">") "B<SnP f<SnB q<F f>RnSC f>nSC f>SC", 0) {
    READ_WINDOW;
    const uint8_t (*phases)[nodes][CELLS][RUN / 4] = arrays[2];
    const float (*band_weights)[nodes][BANDS] = arrays[3];
    const int64_t *band_of_bin = arrays[4];
    Real (*bin_weights)[nodes][SLOTS] = arrays[5], (*weights)[SLOTS] = arrays[6], *audible = arrays[7];
    EACH(bin, BINS) if (band_of_bin[bin] < 0 || band_of_bin[bin] >= BANDS) return NAN;
    EACH(byte, RUN / 4) EACH(i, nodes) EACH(s, SLOTS) {
        const Real size = all(present[i][s] * (float)M_SQRT1_2);
        Real rest = LANEWISE(phases[s][i][l][byte]);
        UNROLLED(bit, 8) {
            const Bits is_set = rest >= (float)(128 >> bit);
            ((Real *)&phasors[4 * byte + bit / 2][i][s])[bit % 2] = chosen(is_set, -size, size);
            rest -= chosen(is_set, all(128 >> bit), all(0));
        }
    }
    memset(weights, 0, nodes * sizeof *weights), memset(audible, 0, SLOTS * sizeof *audible);
    EACH(r, RUN) {
        int bands[CELLS];
        EACH(c, CELLS) bands[c] = band_of_bin[RUN * c + r];
        EACH(i, nodes) EACH(s, SLOTS) weights[i][s] += bin_weights[r][i][s] = LANEWISE(band_weights[s][i][bands[l]]);
    }
    EACH(i, nodes) EACH(s, SLOTS) {
        weights[i][s] /= (float)RUN;
        audible[s] = chosen(weights[i][s] > audible[s], weights[i][s], audible[s]);
    }
    return 0;
}

typedef struct { Real powers[SLOTS]; int count; } __attribute__((aligned(32))) Level;

LOOP(beam_levels, WINDOW("<") "f<SC f<h2n f>h", n['h'] * (n['n'] * sizeof(Steering) + sizeof(Level))) {
    READ_WINDOW;
    const Real *audible = arrays[2];
    const float (*hints)[2 * nodes] = arrays[3];
    float *levels = arrays[4], audibility = 1, norms[SLOTS];
    Steering (*steerings)[nodes] = work;
    Level *each = (Level *)(steerings + n['h']);
    EACH(h, n['h']) each[h] = (Level){.count = aim_all(steerings[h], hints[h], nodes)};
    EACH(r, RUN) EACH(h, n['h']) {
        Complex beam[SLOTS];
        add_up(phasors[r], steerings[h], each[h].count, beam), advance(steerings[h], each[h].count);
        EACH(s, SLOTS) each[h].powers[s] += power_of(beam[s]);
    }
    EACH(s, SLOTS) audibility += total(audible[s] * audible[s]);
    EACH(h, n['h']) {
        Real sum = {0};
        find_norms(present, hints[h] + nodes, nodes, norms);
        EACH(s, SLOTS) sum += audible[s] * (each[h].powers[s] / (float)RUN - norms[s]) / (norms[s] + 1e-6f);
        levels[h] = total(sum) * sqrtf(RUN / audibility);
    }
    return 0;
}

typedef struct {
    Real trusted[SLOTS]; /* at first, its products with the beam */
    Real own;            /* its share of its cross-spectrum */
    float full_scale;
} __attribute__((aligned(32))) Say;

/* `_against_the_others`, with the gains in the place of the strengths of `paths`. */
INLINE void against_the_others(int nodes, const Complex (*phasors)[nodes][SLOTS], const float (*present)[SLOTS],
                               const Real (*weights)[SLOTS], const float *paths, Steering *steerings, Say *says,
                               Spectrum *crosses) {
    Beam beam __attribute__((aligned(64)));
    Real beam_powers[SLOTS] = {0};
    float norms[SLOTS];
    const int count = aim_all(steerings, paths, nodes);
    find_norms(present, paths + nodes, nodes, norms), memset(says, 0, nodes * sizeof *says);
    EACH(r, RUN) {
        add_up(phasors[r], steerings, count, beam[r]);
        EACH(s, SLOTS) beam_powers[s] += power_of(beam[r][s]);
        EACH(k, count) {
            const int i = steerings[k].node;
            const Complex at = {steerings[k].at.re, steerings[k].at.im};
            UNROLLED(s, SLOTS) {
                const Complex aligned = product(phasors[r][i][s], at);
                says[i].trusted[s] = says[i].trusted[s] + aligned.re * beam[r][s].re + aligned.im * beam[r][s].im;
            }
        }
        advance(steerings, count);
    }
    EACH(i, nodes) {
        Real full_scale = {0};
        EACH(s, SLOTS) {
            const float gain = paths[nodes + i], own = present[i][s] * gain;
            const Real powers = at_least((beam_powers[s] - 2 * gain * says[i].trusted[s]) / (float)RUN + own * own, 1e-6f);
            says[i].trusted[s] = at_least(share(powers / (norms[s] - own * own + 1e-4f)), 0.02f) * weights[i][s];
            says[i].own += own * says[i].trusted[s], full_scale += says[i].trusted[s] * root(powers);
        }
        says[i].full_scale = RUN * total(full_scale) + 1e-6f;
        aim(steerings + i, i, paths[i], 1);
    }
    EACH(r, RUN) {
        EACH(i, nodes) {
            Complex sums[2] = {0};
            UNROLLED(s, SLOTS)
                sums[s % 2] = plus_product(sums[s % 2], scaled(phasors[r][i][s], says[i].trusted[s]), conjugate(beam[r][s]));
            const Complex cross = product(plus(sums[0], sums[1]), steerings[i].at);
            crosses[i][r].re = cross.re - says[i].own, crosses[i][r].im = cross.im;
        }
        advance(steerings, nodes);
    }
}

/* Returns whether two paths or more are left. */
LOOP(refine, WINDOW("<") "f<nSC f>2n f>n #", n['n'] * (sizeof(Spectrum) + sizeof(Say) + sizeof(Steering))) {
    READ_WINDOW;
    float *delays = arrays[3], *strengths = delays + nodes, *heights = arrays[4], most = INFINITY, sizes[nodes];
    Spectrum *crosses = work;
    Say *says = (Say *)(crosses + nodes);
    for (int round = 0; round < numbers[0] && most; round++) {
        EACH(i, nodes) strengths[i] = clipped(strengths[i], -most, most);
        against_the_others(nodes, phasors, present, arrays[2], delays, (Steering *)(says + nodes), says, crosses);
        for (int first = 0; first < nodes; first += CELLS) {
            const int count = lesser(nodes - first, CELLS);
            Real curves[BLOCK] __attribute__((aligned(64))), deviations = {0}, amounts = {0};
            Peak peaks[CELLS];
            EACH(l, count) deviations[l] = chance(crosses[first + l]), amounts[l] = strengths[first + l] != 0;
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
        most = sizes[strongest[greatest(sizes, nodes, 2, strongest) - 1]];
    }
    return most > 0;
}

LOOP(take_out, WINDOW(">") "f<SC f<2n f>CS c>FS", n['n'] * sizeof(Steering)) {
    READ_WINDOW;
    const Real *audible = arrays[2];
    const float *paths = arrays[3];
    float (*shares)[SLOTS] = arrays[4], (*weighted)[SLOTS][2] = arrays[5], norms[SLOTS];
    Beam beam __attribute__((aligned(64)));
    Steering *steerings = work;
    const int count = aim_all(steerings, paths, nodes);
    find_norms(present, paths + nodes, nodes, norms);
    EACH(r, RUN) add_up(phasors[r], steerings, count, beam[r]), advance(steerings, count);
    EACH(s, SLOTS) {
        const float norm = norms[s] + 1e-6f;
        Real powers = {0};
        EACH(r, RUN) powers += power_of(beam[r][s]);
        const Real levels = at_least(powers / (RUN * norm), 1), excess = (1 - 1 / root(levels)) / norm;
        const Real heard = share(levels) * audible[s], weights = heard * share(levels) / root(levels * norm);
        EACH(c, CELLS) shares[c][s] = heard[c];
        EACH(r, RUN) {
            const Complex bins = scaled(beam[r][s], weights);
            EACH(c, CELLS) weighted[RUN * c + r][s][0] = bins.re[c], weighted[RUN * c + r][s][1] = bins.im[c];
            beam[r][s] = scaled(beam[r][s], excess);
        }
    }
    aim_all(steerings, paths, nodes);
    EACH(r, RUN) {
        EACH(k, count) {
            const int i = steerings[k].node;
            const Complex by = scaled(conjugate(steerings[k].at), all(-steerings[k].strength));
            EACH(s, SLOTS) {
                const Complex left = plus_product(phasors[r][i][s], beam[r][s], by);
                const Real size = present[i][s] / root(power_of(left) + 1e-9f);
                phasors[r][i][s].re = left.re * size, phasors[r][i][s].im = left.im * size;
            }
        }
        advance(steerings, count);
    }
    return 0;
}

/* The number says whether the phasors are weighted. */
LOOP(leads, WINDOW("<") "f<RnSC c<FS f<2L f>nL f>n f>n #", 2 * n['n'] * sizeof(Spectrum)) {
    READ_WINDOW;
    const Real (*bin_weights)[nodes][SLOTS] = arrays[2];
    const float (*overlaps)[BLOCK] = arrays[4];
    float (*curves)[BLOCK] = arrays[5], *full_scales = arrays[6], *deviations = arrays[7];
    Beam beam __attribute__((aligned(64)));
    Spectrum (*crosses)[nodes] = work;
    read_beam(arrays[3], beam);
    EACH(i, nodes) full_scales[i] = 1e-6f;
    EACH(r, RUN) {
        Real sizes[SLOTS];
        EACH(s, SLOTS) sizes[s] = root(power_of(beam[r][s]));
        EACH(i, nodes) {
            Complex same = {0}, next = {0};
            Real full_scale = {0};
            UNROLLED(s, SLOTS) {
                Real weights = all(present[i][s]);
                if (numbers[0]) weights *= bin_weights[r][i][s];
                const Complex heard = scaled(phasors[r][i][s], weights);
                same = plus_product(same, heard, conjugate(beam[r][s])), full_scale += weights * sizes[s];
                if (s + 1 < SLOTS) next = plus_product(next, heard, conjugate(beam[r][s + 1]));
            }
            crosses[0][i][r] = same, crosses[1][i][r] = next, full_scales[i] += total(full_scale);
        }
    }
    for (int first = 0; first < nodes; first += CELLS) {
        const int count = lesser(nodes - first, CELLS);
        Real each[2][BLOCK] __attribute__((aligned(64))), ratios = {0};
        EACH(l, count) ratios[l] = (deviations[first + l] = chance(crosses[0][first + l])) / chance(crosses[1][first + l]);
        EACH(late, 2) correlate(crosses[late] + first, count, each[late]);
        EACH(lag, BLOCK) each[0][lag] = each[0][lag] * overlaps[0][lag] + each[1][lag] * ratios * overlaps[1][lag];
        EACH(l, count) EACH(lag, BLOCK) curves[first + l][lag] = each[0][lag][l];
    }
    return 0;
}

/* The cosines sum a cross-spectrum's real parts and the sines its imaginary ones, which gives a lag and its opposite. */
INLINE void scan_lags(const Spectrum *crosses, Peak *peaks) {
    Lags even[PAIRS_AT_ONCE][LAG_VECTORS], odd[PAIRS_AT_ONCE][LAG_VECTORS];
    EACH(v, LAG_VECTORS) {
        Lags evens[PAIRS_AT_ONCE], odds[PAIRS_AT_ONCE];
        UNROLLED(p, PAIRS_AT_ONCE) evens[p] = odds[p] = (Lags){0};
        EACH(r, RUN) _Pragma("GCC unroll 1") EACH(c, CELLS) UNROLLED(p, PAIRS_AT_ONCE) {
            const float *bins = (const float *)&crosses[p][r];
            evens[p] += bins[c] * pair_turns[v][r][c][0], odds[p] += bins[CELLS + c] * pair_turns[v][r][c][1];
        }
        UNROLLED(p, PAIRS_AT_ONCE) even[p][v] = evens[p], odd[p][v] = odds[p];
    }
    EACH(p, PAIRS_AT_ONCE) {
        /* The bits of floats that are not negative are in the same order as their values. */
        union { LagBits vectors[LAG_VECTORS]; int32_t bits[LAG_VECTORS * LANES]; } sizes;
        int32_t most = 0, best = PAIR_LAGS - 1;
        EACH(v, LAG_VECTORS)
            sizes.vectors[v] = (LagBits)((Lags)((LagBits)even[p][v] & INT32_MAX) + (Lags)((LagBits)odd[p][v] & INT32_MAX));
        EACH(lag, LAG_VECTORS * LANES) most = sizes.bits[lag] > most ? sizes.bits[lag] : most;
        EACH(lag, LAG_VECTORS * LANES) {
            const int32_t place = sizes.bits[lag] == most ? lag : PAIR_LAGS;
            best = place < best ? place : best;
        }
        const float real = even[p][best / LANES][best % LANES], imaginary = odd[p][best / LANES][best % LANES];
        peaks[p] = (Peak){copysignf(PAIR_LAG_STEP * best, -imaginary * real), real + copysignf(imaginary, real)};
    }
}

LOOP(pair_peaks, "f<RnS2C f<RnSC f>nn f>nn", n['n'] * sizeof(Beam)) {
    const int nodes = n['n'];
    const Complex (*phasors)[nodes][SLOTS] = arrays[0];
    const Real (*bin_weights)[nodes][SLOTS] = arrays[1];
    float (*heights)[nodes] = arrays[2], (*lags)[nodes] = arrays[3];
    Beam *weighted = work;
    Spectrum crosses[PAIRS_AT_ONCE] __attribute__((aligned(64))) = {0};
    int pairs[PAIRS_AT_ONCE][2], held = 0;
    EACH(r, RUN) EACH(i, nodes) EACH(s, SLOTS) weighted[i][r][s] = scaled(phasors[r][i][s], bin_weights[r][i][s]);
    EACH(a, nodes) heights[a][a] = lags[a][a] = 0;
    EACH(a, nodes) for (int b = a + 1; b < nodes; b++) {
        EACH(r, RUN) {
            Complex sums[2] = {0};
            UNROLLED(s, SLOTS) sums[s % 2] = plus_product(sums[s % 2], weighted[a][r][s], conjugate(weighted[b][r][s]));
            crosses[held][r].re = sums[0].re + sums[1].re, crosses[held][r].im = sums[0].im + sums[1].im;
        }
        pairs[held][0] = a, pairs[held++][1] = b;
        if (held < PAIRS_AT_ONCE && a < nodes - 2) continue;
        Peak peaks[PAIRS_AT_ONCE];
        scan_lags(crosses, peaks);
        EACH(p, held) {
            const int i = pairs[p][0], j = pairs[p][1];
            heights[i][j] = heights[j][i] = peaks[p].height / chance(crosses[p]);
            lags[i][j] = peaks[p].lag, lags[j][i] = -peaks[p].lag;
        }
        held = 0;
    }
    return 0;
}

MODULE(_residual, prepare(), METHOD(load), METHOD(beam_levels), METHOD(refine), METHOD(take_out), METHOD(leads),
       METHOD(pair_peaks))
