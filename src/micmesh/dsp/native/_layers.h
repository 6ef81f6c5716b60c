/* A layer of layers.py is a product of matrices, done for a few points and one panel of outputs at a time.
 * A point is a row and a column. Its inputs lie in strips: one for each array, or for each run of taps. */
#pragma once
#include "_kernel.h"

enum { PANEL = 32, QUAD = 4, MOST_ARRAYS = 3, MOST_TAPS = 5 };
#if LANES == 16 || defined(__aarch64__)
enum { POINTS = 8 }; /* whose sums, two vectors each, fit in the registers */
#else
enum { POINTS = LANES == 8 ? 6 : 4 };
#endif

typedef struct { const char *start; Index by_row, by_column, by_channel; int channels; } Strip;
typedef struct {
    int rows, columns, outputs, padded_outputs, strip_count, plus_count, relu;
    Strip strips[MOST_TAPS * MOST_TAPS], plus[MOST_ARRAYS];
    const float *biases, *input_steps; /* the second by row, as `zeros` are */
    const int32_t *zeros;
    float *results;
} Job;
typedef struct { int first, count, row[POINTS], column[POINTS]; } Points;

INLINE const char *place_in(const Strip *strip, int row, int column) {
    return strip->start + row * strip->by_row + column * strip->by_column;
}

/* Beyond the last point, that one is repeated. */
INLINE Points points_from(const Job *job, int first) {
    Points points = {first, lesser(POINTS, job->rows * job->columns - first)};
    int row = first / job->columns, column = first % job->columns;
    UNROLLED(p, POINTS) {
        points.row[p] = row, points.column[p] = column;
        if (p + 1 < points.count && ++column == job->columns) column = 0, row++;
    }
    return points;
}

INLINE void finish(const Job *job, const Points *points, int output, int vectors, Real sums[POINTS][2]) {
    const int left = job->outputs - output;
    EACH(a, job->plus_count) UNROLLED(p, POINTS) {
        const float *added = (const float *)place_in(job->plus + a, points->row[p], points->column[p]) + output;
        UNROLLED(v, vectors) sums[p][v] += load_some(added + v * LANES, left - v * LANES);
    }
    const Real least = all(job->relu ? 0 : -INFINITY);
    const Index outputs = job->outputs;
    float *results = job->results + points->first * outputs + output;
    UNROLLED(p, POINTS) if (p < points->count) {
        UNROLLED(v, vectors) store_some(results + p * outputs + v * LANES, at_least(sums[p][v], least), left - v * LANES);
    }
}

INLINE void multiply_floats(const Job *job, const Points *points, const float *weights, int output, int vectors) {
    Real sums[POINTS][2];
    UNROLLED(p, POINTS) UNROLLED(v, vectors) sums[p][v] = load(job->biases + output + v * LANES);
    EACH(s, job->strip_count) {
        const Strip *strip = job->strips + s;
        const char *inputs[POINTS];
        UNROLLED(p, POINTS) inputs[p] = place_in(strip, points->row[p], points->column[p]);
        Index at = 0;
        for (const float *end = weights + strip->channels * PANEL; weights < end; weights += PANEL, at += strip->by_channel)
            UNROLLED(p, POINTS) UNROLLED(v, vectors) sums[p][v] += *(const float *)(inputs[p] + at) * load(weights + v * LANES);
    }
    finish(job, points, output, vectors, sums);
}

APART void panel_of_floats(const Job *job, const float *weights, int first_output) {
    for (int first = 0; first < job->rows * job->columns; first += POINTS) {
        const Points points = points_from(job, first);
        for (int at = 0; at < PANEL && first_output + at < job->outputs; at += 2 * LANES) {
            if (job->outputs - first_output - at > LANES) multiply_floats(job, &points, weights + at, first_output + at, 2);
            else multiply_floats(job, &points, weights + at, first_output + at, 1);
        }
    }
}

#ifdef __AVX2__
enum { ROUNDS_INPUTS = true };

/* `add_quads` is assembly because with intrinsics, GCC 12 copies every sum in every step. */
#ifdef __AVX512VNNI__
enum { TOP_BYTE = 255 };
INLINE Bits add_quads(Bits sums, Bits inputs, const Bits *weights) {
    __asm__("vpdpbusd %2, %1, %0" : "+v"(sums) : "v"(inputs), "v"(*weights));
    return sums;
}
INLINE void store_bytes(char *to, Bits whole) { _mm_storeu_si128((__m128i *)to, _mm512_cvtusepi32_epi8((__m512i)whole)); }
#else
enum { TOP_BYTE = 127 }; /* so that two products fit in 16 bits */
INLINE Bits add_quads(Bits sums, Bits inputs, const Bits *weights) {
    Bits part;
    __asm__("vpmaddubsw %3, %2, %1; vpmaddwd %4, %1, %1; vpaddd %1, %0, %0"
            : "+x"(sums), "=&x"(part) : "x"(inputs), "m"(*weights), "x"(0x10001 + (Bits){0}));
    return sums;
}
INLINE void store_bytes(char *to, Bits whole) {
    const __m128i words = _mm_packs_epi32(_mm256_castsi256_si128((__m256i)whole), _mm256_extracti128_si256((__m256i)whole, 1));
    _mm_storel_epi64((__m128i *)to, _mm_packs_epi16(words, words));
}
#endif

/* The weights come from memory, so those of the next panel are fetched meanwhile. */
APART void panel_of_bytes(const Job *job, const int8_t *panel, int inputs, int first_output, float *spare) {
    const int8_t *ahead = panel + inputs * PANEL;
    const int count = job->rows * job->columns, pace = lesser(CACHE_LINE, 1 + QUAD * 2 * LANES * POINTS / (count + 1));
    for (int first = 0; first < count; first += POINTS) for (int at = 0; at < PANEL; at += 2 * LANES) {
        const int output = first_output + at;
        const float *biases = job->biases + output, *steps = biases + job->padded_outputs, *totals = steps + job->padded_outputs;
        const Points points = points_from(job, first);
        const Bits *weights = (const Bits *)(panel + at * QUAD);
        Bits sums[POINTS][2] = {0};
        EACH(s, job->strip_count) {
            const int32_t *quads[POINTS];
            UNROLLED(p, POINTS) quads[p] = (const int32_t *)place_in(job->strips + s, points.row[p], points.column[p]);
            for (Index k = 0, end = job->strips[s].channels / QUAD; k < end; k++, weights += PANEL / LANES) {
                __builtin_prefetch(ahead += pace, 0, 2);
                UNROLLED(p, POINTS) UNROLLED(v, 2) sums[p][v] = add_quads(sums[p][v], quads[p][k] + (Bits){0}, weights + v);
            }
        }
        Real results[POINTS][2];
        UNROLLED(p, POINTS) UNROLLED(v, 2) {
            const Real sum = to_real(sums[p][v]) - (float)job->zeros[points.row[p]] * load(totals + v * LANES);
            results[p][v] = sum * (job->input_steps[points.row[p]] * load(steps + v * LANES)) + load(biases + v * LANES);
        }
        finish(job, &points, output, 2, results);
    }
}

/* Rounds some rows of the arrays to one step, into `to`, and returns the byte that stands for zero. */
APART int round_rows(const Strip *arrays, int count, int first, int stop, int columns, const Strip *to, float *step) {
    Real least[2] = {0}, most[2] = {all(1e-20f), all(1e-20f)};
    EACH(a, count) for (int row = first; row < stop; row++) EACH(column, columns) {
        const float *from = (const float *)place_in(arrays + a, row, column);
        for (int k = 0; k < arrays[a].channels; k += 2 * LANES) UNROLLED(v, 2)
            least[v] = at_most(least[v], load(from + k + v * LANES)), most[v] = at_least(most[v], load(from + k + v * LANES));
    }
    const float depth = greatest(-at_most(least[0], least[1])), scale = TOP_BYTE / (greatest(at_least(most[0], most[1])) + depth);
    const int zero = lrintf(depth * scale);
    for (int row = first; row < stop; row++) EACH(column, columns) {
        char *bytes = (char *)place_in(to, row, column);
        EACH(a, count) {
            const float *from = (const float *)place_in(arrays + a, row, column), *end = from + arrays[a].channels;
            for (; from < end; from += LANES, bytes += LANES) store_bytes(bytes, rounded(load(from) * scale) + zero);
        }
    }
    *step = 1 / scale;
    return zero;
}
#else
enum { ROUNDS_INPUTS = false };

APART void panel_of_bytes(const Job *job, const int8_t *panel, int inputs, int output, float *floats) {
    const float *steps = job->biases + job->padded_outputs + output;
    EACH(quad, inputs / QUAD) BY_VECTOR(at, PANEL) UNROLLED(k, QUAD) {
        const Unsigned quads = *(const Unsigned *)(panel + (quad * PANEL + at) * QUAD);
        store(floats + (quad * QUAD + k) * PANEL + at, to_real((Bits)(quads << (24 - 8 * k)) >> 24) * load(steps + at));
    }
    panel_of_floats(job, floats, output);
}

static int round_rows(const Strip *arrays, int count, int first, int stop, int columns, const Strip *to, float *step) {
    return 0;
}
#endif

typedef struct {
    bool is_rounded;
    const void *panels;
    const float *biases;
    int inputs, outputs, padded_outputs, tap_rows, tap_columns, stride, dilation;
} Layer;

/* It sets the axes p, k, P, O and o anew. */
static Layer take_layer(Call *call) {
    Layer it;
    N('p') = N('k') = N('O') = UNKNOWN, N('P') = PANEL;
    it.is_rounded = INTEGER(0, 1), it.panels = it.is_rounded ? (const void *)READ(int8_t, "pkP4") : READ(float, "pkP1");
    it.biases = READ(float, "3O"), it.padded_outputs = N('O'), it.inputs = N('k') * (it.is_rounded ? QUAD : 1);
    it.outputs = N('o') = INTEGER(it.is_rounded ? N('O') : N('O') - PANEL + 1, N('O'));
    it.tap_rows = INTEGER(1, MOST_TAPS), it.tap_columns = INTEGER(1, MOST_TAPS);
    it.stride = INTEGER(1, MOST_TAPS), it.dilation = INTEGER(1, MOST_TAPS);
    REQUIRE(N('O') > 0 && N('O') == N('p') * PANEL && it.tap_rows % 2 && it.tap_columns % 2);
    return it;
}

static bool takes(const Layer *layer, int channels) {
    return layer->inputs == layer->tap_rows * layer->tap_columns * channels && !(layer->is_rounded && channels % PANEL);
}

INLINE void fetch_weights(const Layer *layer, int outputs) {
    for (int at = 0; at < layer->inputs * outputs; at += CACHE_LINE) __builtin_prefetch((const char *)layer->panels + at, 0, 2);
}

INLINE size_t whole_lines(size_t bytes) { return bytes + -bytes % CACHE_LINE; }

/* Room for the rows' steps and zeros or for a panel in floats, and then for a copy of the inputs with their edges. */
INLINE size_t bytes_before_copy(const Layer *layer, int rows) {
    return whole_lines(sizeof(float) * (ROUNDS_INPUTS ? 2 * rows : layer->inputs * PANEL));
}

static size_t spare_bytes(const Layer *layer, int rows, int columns) {
    const size_t points = (size_t)(rows + layer->tap_rows - 1) * (columns + (layer->tap_columns - 1) * layer->dilation);
    const int taps = layer->tap_rows * layer->tap_columns, size = layer->is_rounded && ROUNDS_INPUTS ? 1 : sizeof(float) * (taps > 1);
    return bytes_before_copy(layer, rows) + points * size * (layer->inputs / taps);
}

/* The `job` comes with what to add, whether to rectify, and where the results go. */
APART void run_layer(const Layer *layer, const Strip *arrays, int count, int rows, int columns, Job *job, char *spare) {
    const bool as_bytes = layer->is_rounded && ROUNDS_INPUTS;
    const int inputs = layer->inputs, tap_rows = layer->tap_rows, tap_columns = layer->tap_columns, dilation = layer->dilation;
    const int channels = inputs / tap_rows / tap_columns, size = as_bytes ? 1 : sizeof(float);
    const int above = tap_rows / 2, beside = tap_columns / 2 * dilation;
    const Index by_column = channels * size, by_row = (columns + 2 * beside) * by_column;
    char *copy = spare + bytes_before_copy(layer, rows);
    float *floats = (float *)spare;
    int32_t *zeros = (int32_t *)spare + rows;
    job->rows = rows, job->columns = (columns + layer->stride - 1) / layer->stride;
    job->outputs = layer->outputs, job->padded_outputs = layer->padded_outputs, job->biases = layer->biases;
    job->strip_count = 0, job->input_steps = floats, job->zeros = zeros;
    if (as_bytes || tap_rows * tap_columns > 1) {
        const Strip inside = {copy + above * by_row + beside * by_column, by_row, by_column};
        int zero = 0;
        EACH(row, rows) {
            if (as_bytes) {
                if (above && row) floats[row] = floats[0];
                else zero = round_rows(arrays, count, row, above ? rows : row + 1, columns, &inside, floats + row);
                zeros[row] = zero;
            } else EACH(column, columns) {
                char *to = (char *)place_in(&inside, row, column);
                EACH(a, count) memcpy(to, place_in(arrays + a, row, column), arrays[a].channels * size), to += arrays[a].channels * size;
            }
            if (beside) EACH(side, 2) memset((char *)place_in(&inside, row, side ? columns : -beside), zero, beside * by_column);
        }
        EACH(side, 2) memset(copy + side * (above + rows) * by_row, zero, above * by_row);
        const int run = dilation == 1 ? tap_columns : 1;
        EACH(row, tap_rows) EACH(column, tap_columns / run) job->strips[job->strip_count++] =
            (Strip){copy + row * by_row + column * dilation * by_column, by_row, by_column, size, run * channels};
    } else EACH(a, count) job->strips[job->strip_count++] = arrays[a];
    EACH(s, job->strip_count) job->strips[s].by_column *= layer->stride;
    EACH(p, rows ? layer->padded_outputs / PANEL : 0) {
        if (layer->is_rounded) panel_of_bytes(job, (const int8_t *)layer->panels + p * inputs * PANEL, inputs, p * PANEL, floats);
        else panel_of_floats(job, (const float *)layer->panels + p * inputs * PANEL, p * PANEL);
    }
}
