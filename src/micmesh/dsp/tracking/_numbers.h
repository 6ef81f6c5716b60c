/* What the kernels of the tracker and of identity share: the lengths of their axes, and arithmetic on short rows. */
#define FIXED_AXES N('L') = 1024, N('F') = 192, N('C') = N('S') = 8, N('R') = 24, N('B') = 22, N('P') = 48
#include "../native/_kernel.h"

/* Of an axis whose rows are kept on the stack. */
#define REQUIRE_SOME(axis) REQUIRE(N(axis) > 0 && N(axis) <= 4096)

enum { BLOCK = 1024, FIRST_BIN = 16, BINS = 192, CELLS = 8, RUN = BINS / CELLS, SLOTS = 8, BANDS = 22 };

INLINE float smaller(float a, float b) { return a < b ? a : b; }
INLINE float larger(float a, float b) { return a > b ? a : b; }
INLINE float clipped(float value, float least, float most) { return smaller(larger(value, least), most); }
INLINE float square(float value) { return value * value; }
INLINE float wrapped(float delay) { return delay - BLOCK * rintf(delay / BLOCK); }

/* The first of the greatest. */
INLINE int argmax(const float *values, int count) {
    int best = 0;
    float most = -INFINITY;
    EACH(i, count) if (values[i] > most) most = values[i], best = i;
    return best;
}

/* Writes the places of the `wanted` greatest values, the greatest first, and returns how many there are. */
INLINE int top_places(const float *values, int count, int wanted, int *places) {
    int held = 0;
    EACH(i, count) {
        int at = held < wanted ? held++ : wanted;
        for (; at && values[i] >= values[places[at - 1]]; at--) if (at < wanted) places[at] = places[at - 1];
        if (at < wanted) places[at] = i;
    }
    return held;
}

/* NaNs aside. Each pivot is ranked by counting, which takes no branches, and narrows the range of the next. */
INLINE float quantile_of(const float *values, int count, size_t stride, double share) {
    float known[count + 1], above = -INFINITY, below = INFINITY;
    int held = 0;
    EACH(i, count) known[held] = values[i * stride], held += fabsf(known[held]) < INFINITY;
    const int place = rint(share * (held - 1));
    EACH(i, held) if (known[i] > above && known[i] < below) {
        int less = 0, no_more = 0;
        EACH(j, held) less += known[j] < known[i], no_more += known[j] <= known[i];
        if (place < less) below = known[i];
        else if (place >= no_more) above = known[i];
        else return known[i];
    }
    return NAN;
}

/* `features.arrivals`, of paths that are laid out as (delay or strength, node). */
INLINE void arrivals(const float *paths, int nodes, float *scaled) {
    EACH(i, nodes) scaled[i] = fabsf(paths[nodes + i]);
    const float strongest = paths[argmax(scaled, nodes)];
    EACH(i, nodes) scaled[i] = scaled[i] ? asinhf(wrapped(paths[i] - strongest) / 30) / 2 : 0;
}
