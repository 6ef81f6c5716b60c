/* What the filter's kernels share: the grid of grid.py, and the tuples of frame.py and spatial.py.
 * Axes: B bins, L low bins, C cells, G groups, M all mics, m a band's mics, S all sources, c a fit's sources. */
#pragma once
enum { BINS = 928, LOW_BINS = 192, WIDE = 4, CELLS = 376, GROUP = 8, GROUPS = 47, FIRST_BIN = 8 };
enum { LONG, SHORT, DIFFUSE, PARTS };
#define FIXED_AXES N('B') = BINS, N('L') = LOW_BINS, N('C') = CELLS, N('G') = GROUPS
#include "../native/_matrices.h"

#define FULL_COHERENCE 32767.f

/* The vector at bin `b` of one row. */
#define AT(array, row) (*(Real *)((array) + (row) * BINS + b))
#define SPECTRUM(array, row) load_pairs((array) + (row) * BINS + b)

INLINE Real hz_at(int b) { return (LANE_NUMBERS + (float)(b + FIRST_BIN)) * (16000.f / 2048); }
INLINE Real judged_at(int b) { return clip((hz_at(b) - 75) * 0.02f, 0, 1) * clip((7025 - hz_at(b)) * 0.02f, 0, 1); }
INLINE Real logs(Real ratio) { return 0.25f * logarithm(clip(ratio, 1e-7f, 1e5f)); }
INLINE Complex coherence_of(Bits word) { return (Complex){to_real((Bits)((Unsigned)word << 16) >> 16), to_real(word >> 16)}; }

typedef struct { const Pair *frame; const bool *present; const float *level, *amplitude, *floor, *rise, *mean; } Observation;

static inline Observation take_observation(Call *call) {
    Observation it;
    it.frame = READ(Pair, "MB"), it.present = READ(bool, "M"), it.level = READ(float, "B");
    it.amplitude = READ(float, "B"), it.floor = READ(float, "B"), it.rise = READ(float, "B"), it.mean = READ(float, "B");
    return it;
}

typedef struct { const Index *references; float *powers; const float *chances, *path_age, *learned_frames; } History;
enum { USUAL = PARTS, BEFORE, PAST_POWERS };

static inline History take_history(Call *call) {
    History it;
    it.references = INDICES("S", N('M')), it.powers = CHANGE(float, "S5B"), it.chances = READ(float, "S2");
    it.path_age = READ(float, "S"), it.learned_frames = READ(float, "S");
    return it;
}

typedef struct {
    const Index *sources;
    const Pair *voices, *whitened, *mic_whitened;
    const float *power, *error, *observed, *expected, *precision, *mic_precision, *mean_levels;
} Fit;

static inline Fit take_fit(Call *call) {
    Fit it;
    it.sources = INDICES("c", N('S')), (void)INDICES("?", N('c'));
    it.power = READ(float, "3cB"), it.voices = READ(Pair, "cB");
    it.error = READ(float, "cB"), it.observed = READ(float, "3cB"), it.expected = READ(float, "3cB");
    it.whitened = READ(Pair, "cB"), it.precision = READ(float, "cB"), it.mic_whitened = READ(Pair, "MB");
    it.mic_precision = READ(float, "MB"), it.mean_levels = READ(float, "cB");
    EACH(band, 2) (void)READ(Pair, "???");
    REQUIRE(N('c') > 0);
    return it;
}

#define SUM_OF_PARTS(array, row) (AT(array, row) + AT(array, count + (row)) + AT(array, 2 * count + (row)))

typedef struct {
    int first_bin, mic_count, half, tiles, entries, noise; /* `half` is half the mics, rounded up */
    Bits *scms;
    const Index *places, *mics, *references;
    Complex *precision;
} Band;

/* It sets the axes P, t, e, m and b anew. Its mics must be among M, or M must be unknown. */
static inline Band take_band(Call *call) {
    Band it;
    N('P') = N('t') = N('e') = N('m') = UNKNOWN;
    it.first_bin = INTEGER(0, BINS), it.scms = (Bits *)CHANGE(int32_t, "P2tel"), it.places = INDICES("S", N('P'));
    it.mics = INDICES("m", N('M') == UNKNOWN ? INT_MAX : N('M')), it.references = INDICES("S", N('m'));
    it.precision = (Complex *)CHANGE(float, "te2l");
    it.mic_count = N('m'), it.half = (N('m') + 1) / 2, it.tiles = N('t'), it.entries = N('e'), it.noise = N('S') - 1;
    N('b') = it.tiles * LANES;
    REQUIRE(it.half > 0 && it.entries == LOWER(2 * it.half, 0) && it.first_bin % LANES == 0 && it.first_bin + N('b') <= BINS);
    return it;
}

INLINE Bits *scm_of(const Band *band, int source, int part, int tile) {
    return band->scms + ((2 * band->places[source] + part) * band->tiles + tile) * band->entries;
}

INLINE Real amplitude_of(const Bits *scm, int mic) { return (Real)scm[LOWER(mic, mic)]; }

/* A value for each bin, with room on both sides. */
typedef struct { float before[16], at[BINS], after[16]; } __attribute__((aligned(CACHE_LINE))) Row;

/* Call `close_ends` before `smooth`, which is as in grid.py. */
INLINE void close_ends(Row *row) {
    row->before[15] = (row->at[0] + row->at[1]) / 2, row->after[0] = (row->at[BINS - 1] + row->at[BINS - 2]) / 2;
}
INLINE Real near(const Row *row, int b) { return load((const float *)row + 16 + b); }
INLINE Real smooth(const Row *row, int b) { return (near(row, b - 1) + near(row, b) + near(row, b + 1)) * (1.f / 3); }

/* The vector at bin `b` of something that has a value for each cell, `stride` apart. */
INLINE Real by_cell(const float *values, int stride, int b) {
#define OWN_CELL(l) values[(b + l) * stride]
#define WIDE_CELL(l) values[(LOW_BINS + (b - LOW_BINS) / WIDE + l / WIDE) * stride]
    return b < LOW_BINS ? (Real){LANE_LIST(OWN_CELL)} : (Real){LANE_LIST(WIDE_CELL)};
}

static const float FIRST_SPLIT[] = {0.6f, 0.3f, 0.1f};
#define LEAST_POWER 1e-6f
#define MOST_POWER 300.f
