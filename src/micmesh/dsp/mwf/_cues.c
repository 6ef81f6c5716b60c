/* The hot loops between one fit of the model and the next: what each bin shows, and the net that reads it.
 * features_reference.py says the same in numpy, and documents each function. */
enum { LOGARITHMS = 29, BIN_FEATURES = 38, LOGITS = 8, CUES = BIN_FEATURES + LOGITS, OUTPUTS = 3 };
#define FIXED_AXES ['i'] = CUES
#include "_kernel.h"

enum { NEAR_BINS = 33, FAR_BINS = 129 };
enum { FLOOR, BEFORE, NOW, TYPICAL, LOG_KHZ }; /* the rows of `room` */
enum { NEURONS = 8 };                        /* that are summed together */

#define ROW(array, row) ((Real *)(array) + (row) * tiles)
#define PADDED_VECTORS (n['t'] + FAR_BINS / LANES + 2)

/* Of positive numbers, to within 3e-6: the exponent, plus a polynomial in what is left. */
INLINE Real logarithm(Real value) {
    const Bits exponent = ((Bits)value - 0x3f3504f3) >> 23; /* leaves a mantissa between the roots of 1/2 and 2 */
    const Real x = (Real)((Bits)value - exponent * (1 << 23)) - 1;
    const Real tail = -0.25487436f + x * (0.2232642f - x * 0.14231058f);
    const Real series = 1.00001439f + x * (-0.49984395f + x * (0.33224128f + x * tail));
    return x * series + 0.69314718f * __builtin_convertvector(exponent, Real);
}

/* Sums of 2 neighbours make sums of 4, and so on. `width` is a power of two, plus one. */
INLINE void smooth_row(const Real *values, int tiles, int width, Real *padded, Real *smoothed) {
    float *flat = (float *)padded;
    const int bins = tiles * LANES, reach = width / 2;
    const Real first = (Real){0} + values[0][0], last = (Real){0} + values[tiles - 1][LANES - 1];
    EACH(t, reach / LANES + 1) padded[t] = first;
    EACH(t, reach / LANES + 2) *(Real *)(flat + reach + bins + t * LANES) = last;
    EACH(t, tiles) *(Real *)(flat + reach + t * LANES) = values[t];
    for (int span = 1; span < width - 1; span *= 2)
        EACH(t, tiles + (width - 2 * span + LANES - 1) / LANES) padded[t] += *(Real *)(flat + t * LANES + span);
    EACH(t, tiles) smoothed[t] = (padded[t] + *(Real *)(flat + t * LANES + 1)) * (0.5f / (width - 1));
}

LOOP(measure, "*mb m mb b b", PADDED_VECTORS) {
    const float *present = arrays[1];
    const int tiles = n['t'];
    Real *power = arrays[2], *typical = arrays[3], total = {0};
    float mics = 0, least = 1e-18f;
    EACH(t, tiles) typical[t] = (Real){0};
    EACH(i, n['m']) {
        mics += present[i];
        EACH(t, tiles) typical[t] += ROW(power, i)[t] = power_of(read_bins(arrays[0], i * tiles + t));
    }
    EACH(t, tiles) total += typical[t] *= 1 / mics;
    EACH(l, LANES) least += 1e-7f * total[l] / n['b'];
    EACH(t, tiles) typical[t] += least;
    EACH(i, n['m']) EACH(t, tiles) ROW(power, i)[t] += (present[i] ? 1e-4f : 1) * typical[t];
    smooth_row(typical, tiles, 17, work, arrays[4]);
}

/* A path's phasors for one tile, turned, are those for the next. */
LOOP(steer, "*mb mb *cml *cm cf", 2 * (n['m'] + n['c'] * n['m'])) {
    const float *turns = arrays[3];
    const int tiles = n['t'], mics = n['m'], steered_tiles = lesser(n['f'] / LANES, tiles);
    Complex *unit = (Complex *)work, *phasors = unit + mics;
    EACH(k, n['c'] * mics) phasors[k] = read_bins(arrays[2], k);
    EACH(t, steered_tiles) {
        EACH(i, mics) unit[i] = scaled(read_bins(arrays[0], i * tiles + t), inverse_root(ROW(arrays[1], i)[t]));
        EACH(c, n['c']) {
            Complex sum = {0};
            EACH(i, mics) {
                const int k = c * mics + i;
                sum = plus_product(sum, phasors[k], conjugate(unit[i]));
                phasors[k] = product(phasors[k], (Complex){(Real){0} + turns[2 * k], (Real){0} + turns[2 * k + 1]});
            }
            *(Real *)((float *)arrays[4] + c * n['f'] + t * LANES) = power_of(sum);
        }
    }
}

LOOP(guess, "cb b b c3b b cb cb", PADDED_VECTORS) {
    const int classes = n['c'], tiles = n['t'];
    const Real *floor = arrays[2];
    Real *typical = arrays[4], *share = arrays[5], *power = arrays[6];
    smooth_row(arrays[1], tiles, 3, work, typical);
    EACH(c, classes - 2) smooth_row(ROW(arrays[0], c), tiles, 3, work, ROW(power, c));
    EACH(t, tiles) {
        const Real per_typical = 1 / typical[t];
        Real total = {0};
        EACH(c, classes) {
            if (c >= classes - 2) ROW(power, c)[t] = 0.3f * typical[t];
            const Real loudness = ROW(power, c)[t] * per_typical;
            total += ROW(share, c)[t] = loudness * loudness;
        }
        total = 1 / total;
        EACH(c, classes) {
            ROW(share, c)[t] *= total;
            ROW(power, c)[t] = 0.2f * ROW(power, c)[t] * ROW(share, c)[t] + 0.8f * ROW(arrays[3], 3 * c)[t];
        }
        ROW(power, classes - 1)[t] = 0.5f * floor[t];
    }
}

/* out = weights times in, for `together` rows at a time. `out` has room for a whole last batch. */
INLINE void weigh(const float *weights, int rows, const Real *in, int columns, int together, Real *out) {
    for (int first = 0; first < rows; first += together) {
        Real sums[NEURONS] = {0};
        EACH(k, columns) UNROLLED(row, together)
            sums[row] += weights[lesser(first + row, rows - 1) * columns + k] * in[k];
        UNROLLED(row, together) out[first + row] = sums[row];
    }
}

INLINE void perceive(void **weights, int hidden, const Real *cues, Real *work, Real *outputs) {
    const Real zero = {0};
    Real *early = work, *late = early + hidden + NEURONS, straight[OUTPUTS];
    weigh(weights[0], hidden, cues, CUES, NEURONS, early);
    EACH(k, hidden) early[k] = at_least(early[k], zero);
    early[0] = zero + 1;
    weigh(weights[1], hidden, early, hidden, NEURONS, late);
    EACH(k, hidden) late[k] = at_least(late[k], zero);
    weigh(weights[2], OUTPUTS, late, hidden, OUTPUTS, outputs);
    weigh(weights[3], OUTPUTS, cues, CUES, OUTPUTS, straight);
    EACH(k, OUTPUTS) outputs[k] += straight[k];
}

/* The rows that `refine` works in: those of one class at a time, then those of all. */
enum { EXPLAINED, DUE, HEARD, POSTERIOR, POOLED };
enum { NEAR = 0, FAR = POOLED, CLOSE_EXPLAINED = 2 * POOLED, CLOSE_DUE, AROUND, SCORES, BELOW, ABOVE, OWN_ROWS };
enum { NEAR_TYPICAL, FAR_TYPICAL, ALL_EXPLAINED, ALL_POWER, LOUDEST, BEST_SCORE, ROOM_ROWS };

static const float SCALES[LOGARITHMS] = {.2, .2, .2, .2, .2, .2, .2, .2, .2, .2, .2, .2, .5, .5, 1,
                                         1,  1,  .3, 1,  1,  .3, 1,  1,  .3, 1,  .3, 1,  1,  .5};

LOOP(refine, "cb *cb 6cb *cb cb cb c3b cb 5b 4c 8c hi hh 3h 3i 3cb cb",
     PADDED_VECTORS + (OWN_ROWS + ROOM_ROWS + n['c']) * n['t'] + 2 * (n['h'] + NEURONS)) {
    const int classes = n['c'], tiles = n['t'], each = classes * tiles, bins = n['b'];
    const Real *power = arrays[0], *explained = arrays[2], *due = explained + each, *voiced = due + each;
    const Real *error = voiced + each, *level = error + each, *posterior = level + each;
    const Real *heard = arrays[4], *share = arrays[5], *past = arrays[6], *scores = arrays[7], *room = arrays[8];
    const float *scalars = arrays[9], *opinions = arrays[10];
    Real *own = work, *all = ROW(own, OWN_ROWS), *far_heard = ROW(all, ROOM_ROWS), *padded = ROW(far_heard, classes);

    smooth_row(ROW(room, TYPICAL), tiles, NEAR_BINS, padded, ROW(all, NEAR_TYPICAL));
    smooth_row(ROW(room, TYPICAL), tiles, FAR_BINS, padded, ROW(all, FAR_TYPICAL));
    EACH(c, classes) smooth_row(ROW(heard, c), tiles, FAR_BINS, padded, ROW(far_heard, c));
    EACH(t, tiles) {
        Real all_explained = {0}, all_power = {0}, loudest = far_heard[t], best = scores[t];
        EACH(c, classes) {
            all_explained += ROW(explained, c)[t], all_power += ROW(power, c)[t];
            loudest = at_least(loudest, ROW(far_heard, c)[t]), best = at_least(best, ROW(scores, c)[t]);
        }
        ROW(all, ALL_EXPLAINED)[t] = all_explained, ROW(all, ALL_POWER)[t] = all_power;
        ROW(all, LOUDEST)[t] = loudest, ROW(all, BEST_SCORE)[t] = best;
    }

#define OWN(row) ROW(own, row)[t]
#define ALL(row) ROW(all, row)[t]
    EACH(c, classes) {
        const Real *pooled[POOLED] = {ROW(explained, c), ROW(due, c), ROW(heard, c), ROW(posterior, c)};
        EACH(k, POOLED) smooth_row(pooled[k], tiles, NEAR_BINS, padded, ROW(own, NEAR + k));
        EACH(k, POOLED) if (k != HEARD) smooth_row(pooled[k], tiles, FAR_BINS, padded, ROW(own, FAR + k));
        EACH(k, 2) smooth_row(pooled[k], tiles, 3, padded, ROW(own, CLOSE_EXPLAINED + k));
        smooth_row(pooled[POSTERIOR], tiles, 9, padded, ROW(own, AROUND));
        smooth_row(ROW(scores, c), tiles, 5, padded, ROW(own, SCORES));
        const float *flat = (const float *)pooled[POSTERIOR];
        float *below = (float *)ROW(own, BELOW), *above = (float *)ROW(own, ABOVE);
        below[0] = flat[0], memcpy(below + 1, flat, 4 * (bins - 1));
        above[bins - 1] = flat[bins - 1], memcpy(above, flat + 1, 4 * (bins - 1));

        const float mics = scalars[classes + c], per_mic = 1 / mics;
        EACH(t, tiles) {
            const int at = c * tiles + t;
            const Complex voice = read_bins(arrays[1], at), reference = read_bins(arrays[3], at);
            const Real zero = {0}, left_out = power_of((Complex){reference.re - voice.re, reference.im - voice.im});
            const Real unit = 1 / ROW(room, TYPICAL)[t], near = 1 / ALL(NEAR_TYPICAL), far = 1 / ALL(FAR_TYPICAL);
            const Real correction = OWN(CLOSE_EXPLAINED) / OWN(CLOSE_DUE);
            const Real ratios[LOGARITHMS] = {
                unit * power[at], unit * voiced[at], unit * error[at], unit * heard[at], unit * left_out,
                unit * ROW(past, 3 * c)[t], unit * ROW(past, 3 * c + 1)[t], unit * ROW(past, 3 * c + 2)[t],
                unit * OWN(BELOW), unit * OWN(ABOVE), unit * OWN(AROUND),
                unit * ROW(room, FLOOR)[t], unit * ROW(room, BEFORE)[t], unit * ROW(room, NOW)[t],
                explained[at] / due[at], correction, OWN(NEAR + EXPLAINED) / OWN(NEAR + DUE),
                per_mic * due[at], per_mic * ALL(ALL_EXPLAINED), level[at], share[at], unit * ALL(ALL_POWER),
                near * OWN(NEAR + HEARD), near * OWN(NEAR + POSTERIOR), far * far_heard[at], far * OWN(FAR + POSTERIOR),
                OWN(FAR + EXPLAINED) / OWN(FAR + DUE), far_heard[at] / ALL(LOUDEST), unit * ALL(FAR_TYPICAL),
            };
            const Real rest[BIN_FEATURES - LOGARITHMS - 1] = {
                ROW(room, LOG_KHZ)[t], zero + scalars[c], zero + (mics / 12 - 1), zero + scalars[2 * classes + c],
                0.3f * scores[at], 0.3f * OWN(SCORES), 0.3f * ALL(BEST_SCORE), zero + 0.5f * scalars[3 * classes + c],
            };
            Real cues[CUES], outputs[OUTPUTS];
            cues[0] = zero + 1;
            EACH(k, LOGARITHMS) cues[1 + k] = SCALES[k] * logarithm(ratios[k] + 1e-6f);
            EACH(k, BIN_FEATURES - LOGARITHMS - 1) cues[1 + LOGARITHMS + k] = rest[k];
            EACH(k, LOGITS) cues[BIN_FEATURES + k] = zero + opinions[k * classes + c];
            perceive(arrays + 11, n['h'], cues, padded, outputs);
            EACH(k, OUTPUTS) ((Real *)arrays[15])[k * each + at] = outputs[k];
            ((Real *)arrays[16])[at] = power[at] * correction;
        }
    }
    memcpy(ROW(arrays[16], classes - 1), ROW(power, classes - 1), 4 * bins);
}

static PyMethodDef methods[] = {METHOD(measure), METHOD(steer), METHOD(guess), METHOD(refine), {0}};
static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_cues", NULL, -1, methods};

PyMODINIT_FUNC PyInit__cues(void) { return PyModule_Create(&definition); }
