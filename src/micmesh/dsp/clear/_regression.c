/* The kernels of regression.py. Axes: T tiles, W a tile's bins, B bins, M channels, R regressors, F recent frames. */
enum { BINS = 256, TILE = 16, TILES = BINS / TILE, INPUTS = 6, TAPS = 5, REGRESSORS = INPUTS * TAPS };
enum { FRAMES = 4, DELAY = 3, INPUT_FRAMES = FRAMES + DELAY + TAPS - 1, RECENT = TILES * FRAMES, SIZE = 1024, HOP = 256 };
#define FIXED_AXES N('T') = TILES, N('W') = TILE, N('B') = BINS, N('R') = REGRESSORS, N('I') = INPUT_FRAMES, N('F') = RECENT
#include "../native/_matrices.h"

#define REGRESSOR(r, frame) load_pairs(inputs + ((r) / TAPS * INPUT_FRAMES + (r) % TAPS + (frame)) * BINS + b)

KERNEL(predict) {
    const Pair *inputs = READ(Pair, "6IB"), *filters = READ(Pair, "TMRW");
    const int channels = N('M');
    Pair *complete = RESULT(Pair, "M4B"), *newest = RESULT(Pair, "M4B");
    BEGIN;
    BY_VECTOR(b, BINS) {
        Complex past[INPUTS][INPUT_FRAMES] __attribute__((aligned(CACHE_LINE)));
        EACH(input, INPUTS) EACH(f, INPUT_FRAMES) past[input][f] = REGRESSOR(input * TAPS, f);
        EACH(c, channels) {
            const Pair *filter = filters + (b / TILE * channels + c) * REGRESSORS * TILE + b % TILE;
            Complex sums[FRAMES + DELAY] = {0};
            ROLLED(input, INPUTS) ROLLED(tap, TAPS) {
                UNROLLED(line, 2) __builtin_prefetch(filter + 32 * TILE + 8 * line, 0, 2);
                const Complex weight = load_pairs(filter);
                UNROLLED(f, FRAMES + DELAY) sums[f] = plus_product(sums[f], weight, past[input][tap + f]);
                filter += TILE;
            }
            UNROLLED(f, FRAMES) {
                store_pairs(complete + (c * FRAMES + f) * BINS + b, sums[f]);
                store_pairs(newest + (c * FRAMES + f) * BINS + b, sums[DELAY + f]);
            }
        }
    }
}

KERNEL(overlap) {
    enum { KEPT = SIZE + (FRAMES - 1) * HOP };
    N('s') = SIZE, N('k') = KEPT, N('w') = 2 * SIZE;
    const float *frames = READ(float, "M4s");
    float *kept = CHANGE(float, "Mk"), *windows = RESULT(float, "Mw");
    BEGIN;
    for (int c = 0; c < N('M'); c++, frames += FRAMES * SIZE, kept += KEPT, windows += 2 * SIZE) BY_VECTOR(t, KEPT) {
        Real sum = t + SIZE < KEPT ? load(kept + SIZE + t) : all(0);
        UNROLLED(f, FRAMES) if (t >= f * HOP && t < f * HOP + SIZE) sum += load(frames + f * (SIZE - HOP) + t);
        if (t < SIZE) store(windows + t, load(kept + t)), store(windows + SIZE + t, sum);
        store(kept + t, sum);
    }
}

KERNEL(left_powers) {
    const Pair *targets = READ(Pair, "M4B"), *predicted = READ(Pair, "M4B");
    float *powers = RESULT(float, "M4B"), *means = RESULT(float, "M");
    BEGIN;
    EACH(c, N('M')) {
        Real sum = {0};
        for (int k = c * FRAMES * BINS; k < (c + 1) * FRAMES * BINS; k += LANES) {
            store(powers + k, power_of(minus(load_pairs(targets + k), load_pairs(predicted + k))));
            sum += load(powers + k);
        }
        means[c] = total(sum) / (FRAMES * BINS);
    }
}

KERNEL(note) {
    const Pair *inputs = READ(Pair, "6IB"), *targets = READ(Pair, "M4B");
    const float *weights = READ(float, "4B");
    Pair *recent_regressors = CHANGE(Pair, "TFRW"), *recent_targets = CHANGE(Pair, "TFMW");
    const int turn = INTEGER(0, TILES - 1), channels = N('M');
    BEGIN;
    BY_VECTOR(b, BINS) EACH(f, FRAMES) {
        const Real weight = load(weights + f * BINS + b);
        const int frame = b / TILE * RECENT + turn * FRAMES + f;
        EACH(r, REGRESSORS) store_pairs(recent_regressors + (frame * REGRESSORS + r) * TILE + b % TILE, scaled(REGRESSOR(r, f), weight));
        EACH(c, channels) store_pairs(recent_targets + (frame * channels + c) * TILE + b % TILE,
                                      scaled(load_pairs(targets + (c * FRAMES + f) * BINS + b), weight));
    }
}

/* From (frame, row, bin) to rows of blocks, with a last row of zeros if that makes them even. */
APART void to_blocks(const Pair *frames, int rows, Block *blocks) {
    EACH(f, RECENT) EACH(r, rows + rows % 2)
        blocks[r / 2 * RECENT / 2 + f / 2].at[r % 2][f % 2] = r < rows ? load_pairs(frames + (f * rows + r) * TILE) : (Complex){0};
}

INLINE Complex fade(Pair *sum, float keep, Complex added) {
    const Complex result = plus(scaled(load_pairs(sum), all(keep)), added);
    store_pairs(sum, result);
    return result;
}

KERNEL(fit) {
    enum { HALF = REGRESSORS / 2, LENGTH = RECENT / 2 };
    N('E') = LOWER(REGRESSORS, 0);
    const Pair *regressors = READ(Pair, "FRW"), *targets = READ(Pair, "FMW");
    Pair *covariance = CHANGE(Pair, "EW"), *cross = CHANGE(Pair, "MRW"), *filters = CHANGE(Pair, "MRW");
    const float *loading = READ(float, "6"), *keep = READ(float, "");
    const int channels = N('M'), pairs = (channels + 1) / 2;
    Block *past = SCRATCH(Block, (HALF + pairs) * LENGTH + HALF * (2 * HALF + 2)), *heard = past + HALF * LENGTH;
    Block *lower = heard + pairs * LENGTH, *inverse = lower + HALF * HALF, *row = inverse + HALF * HALF, *filter = row + HALF;
    BEGIN;
    BY_VECTOR(b, TILE) {
        const void *coming[] = {cross, cross + channels * REGRESSORS * TILE / 2, filters, filters + channels * REGRESSORS * TILE / 2};
        Ahead ahead = {coming, 4, 0, sizeof(Pair) * channels * REGRESSORS * TILE / 2};
        to_blocks(regressors + b, REGRESSORS, past);
        EACH(i, HALF) multiply_row(past + i * LENGTH, past, i + 1, LENGTH, lower + LOWER(i, 0), &ahead);
        Real mean = {0};
        EACH(i, REGRESSORS) {
            EACH(j, i + 1) ENTRY(lower, i, j) = fade(covariance + LOWER(i, j) * TILE + b, *keep, ENTRY(lower, i, j));
            mean += ENTRY(lower, i, i).re * (1.f / REGRESSORS);
        }
        EACH(i, REGRESSORS) ENTRY(lower, i, i).re += loading[i / TAPS] * ENTRY(lower, i, i).re + 1e-6f * mean + 1e-20f;
        whiten(lower, HALF, &ahead), square(lower, HALF, &ahead);
        EACH(i, HALF) EACH(j, i + 1) put_with_mirror(inverse, HALF, i, j, lower[LOWER(i, j)]);
        to_blocks(targets + b, channels, heard);
        EACH(pair, pairs) {
            const int first = 2 * pair * REGRESSORS, count = lesser(2, channels - 2 * pair);
            multiply_row(heard + pair * LENGTH, past, HALF, LENGTH, row, &ahead);
            EACH(c, count) EACH(r, REGRESSORS)
                row[r / 2].at[c][r % 2] = fade(cross + (first + c * REGRESSORS + r) * TILE + b, *keep, row[r / 2].at[c][r % 2]);
            multiply_row(row, inverse, HALF, HALF, filter, &ahead);
            EACH(c, count) EACH(r, REGRESSORS) store_pairs(filters + (first + c * REGRESSORS + r) * TILE + b, filter[r / 2].at[c][r % 2]);
        }
    }
}

KERNELS(METHOD(predict), METHOD(overlap), METHOD(left_powers), METHOD(note), METHOD(fit))
