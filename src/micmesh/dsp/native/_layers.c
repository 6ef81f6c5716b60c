/* The kernels of layers.py. A layer is a product of matrices, done for a few points and one panel of outputs at a time.
 * A point is a row and a column. Its inputs lie in strips: one for each array, or for each run of taps. */
#define FIXED_AXES N('P') = 32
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

#ifdef __AVX512VNNI__
enum { ROUNDS_INPUTS = true };

/* The weights come from memory, so those of the next panel are fetched meanwhile. */
APART void panel_of_bytes(const Job *job, const int8_t *panel, int inputs, int output, float *spare) {
    const float *biases = job->biases + output, *steps = biases + job->padded_outputs, *totals = steps + job->padded_outputs;
    const int8_t *ahead = panel + inputs * PANEL;
    const int count = job->rows * job->columns, pace = lesser(CACHE_LINE, 1 + QUAD * PANEL * POINTS / (count + 1));
    for (int first = 0; first < count; first += POINTS) {
        const Points points = points_from(job, first);
        const Bits *weights = (const Bits *)panel;
        Bits sums[POINTS][2] = {0};
        EACH(s, job->strip_count) {
            const int32_t *quads[POINTS];
            UNROLLED(p, POINTS) quads[p] = (const int32_t *)place_in(job->strips + s, points.row[p], points.column[p]);
            for (Index k = 0, end = job->strips[s].channels / QUAD; k < end; k++, weights += 2) {
                __builtin_prefetch(ahead += pace, 0, 2);
                UNROLLED(p, POINTS) UNROLLED(v, 2) /* with the intrinsic, GCC 12 copies every sum in every step */
                    __asm__("vpdpbusd %2, %1, %0" : "+v"(sums[p][v]) : "v"(quads[p][k] + (Bits){0}), "v"(weights[v]));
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
    const float depth = greatest(-at_most(least[0], least[1])), scale = 255 / (greatest(at_least(most[0], most[1])) + depth);
    const int zero = lrintf(depth * scale);
    for (int row = first; row < stop; row++) EACH(column, columns) {
        __m128i *bytes = (__m128i *)place_in(to, row, column);
        EACH(a, count) {
            const float *from = (const float *)place_in(arrays + a, row, column), *end = from + arrays[a].channels;
            for (; from < end; from += LANES)
                _mm_storeu_si128(bytes++, _mm512_cvtusepi32_epi8((__m512i)(rounded(load(from) * scale) + zero)));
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

/* An axis of length 1 is broadcast. */
static Strip strip_of(const Py_buffer *view) {
    const Index *shape = view->shape, *strides = view->strides;
    return (Strip){view->buf, shape[0] > 1 ? strides[0] : 0, shape[1] > 1 ? strides[1] : 0, strides[2], shape[2]};
}

KERNEL(apply) {
    const bool is_rounded = INTEGER(0, 1), as_bytes = is_rounded && ROUNDS_INPUTS;
    const void *panels = is_rounded ? (const void *)READ(int8_t, "pkP4") : READ(float, "pkP1");
    Job job;
    job.biases = READ(float, "3O"), job.padded_outputs = N('O');
    job.outputs = N('o') = INTEGER(is_rounded ? N('O') : N('O') - PANEL + 1, N('O'));
    const int tap_rows = INTEGER(1, MOST_TAPS), tap_columns = INTEGER(1, MOST_TAPS);
    const int stride = INTEGER(1, MOST_TAPS), dilation = INTEGER(1, MOST_TAPS), count = INTEGER(1, MOST_ARRAYS);
    const bool is_copied = as_bytes || tap_rows * tap_columns > 1;
    Strip arrays[MOST_ARRAYS];
    int channels = 0;
    EACH(a, count) {
        const Py_buffer *view = STRIDED(float, "rc?");
        if (!view) return;
        arrays[a] = strip_of(view), channels += arrays[a].channels;
        REQUIRE(!(is_copied || is_rounded) || arrays[a].by_channel == sizeof(float) || arrays[a].channels == 1 || !view->len);
        REQUIRE(!is_rounded || arrays[a].channels % PANEL == 0);
    }
    const int rows = job.rows = N('r'), columns = N('c'), inputs = N('k') * (is_rounded ? QUAD : 1);
    job.columns = N('C') = (columns + stride - 1) / stride, job.plus_count = INTEGER(0, MOST_ARRAYS);
    REQUIRE(N('O') == N('p') * PANEL && inputs == tap_rows * tap_columns * channels && tap_rows % 2 && tap_columns % 2);
    EACH(a, job.plus_count) {
        const Py_buffer *view = STRIDED(float, "??o");
        if (!view) return;
        job.plus[a] = strip_of(view);
        REQUIRE((view->shape[0] == 1 || view->shape[0] == rows) && (view->shape[1] == 1 || view->shape[1] == job.columns));
        REQUIRE(job.plus[a].by_channel == sizeof(float) || !view->len);
    }
    job.relu = INTEGER(0, 1), job.results = RESULT(float, "rCo");

    const int above = tap_rows / 2, beside = tap_columns / 2 * dilation, size = as_bytes ? 1 : sizeof(float);
    const Index by_column = channels * size, by_row = (columns + 2 * beside) * by_column;
    char *copy = is_copied ? SCRATCH(char, (rows + 2 * above) * by_row) : NULL;
    float *floats = is_rounded ? SCRATCH(float, as_bytes ? rows + 1 : inputs * PANEL) : NULL;
    int32_t *zeros = as_bytes ? SCRATCH(int32_t, rows) : NULL;
    BEGIN;
    job.strip_count = 0, job.input_steps = floats, job.zeros = zeros;
    if (is_copied) {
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
        EACH(row, tap_rows) EACH(column, tap_columns / run) job.strips[job.strip_count++] =
            (Strip){copy + row * by_row + column * dilation * by_column, by_row, by_column, size, run * channels};
    } else EACH(a, count) job.strips[job.strip_count++] = arrays[a];
    EACH(s, job.strip_count) job.strips[s].by_column *= stride;
    EACH(p, rows ? N('p') : 0) {
        if (is_rounded) panel_of_bytes(&job, (const int8_t *)panels + p * inputs * PANEL, inputs, p * PANEL, floats);
        else panel_of_floats(&job, (const float *)panels + p * inputs * PANEL, p * PANEL);
    }
}

KERNEL(blend) {
    float *memories = CHANGE(float, "Rck");
    const Index *rows = INDICES("r", N('R'));
    const float *gates = READ(float, "rcK");
    const int others_forget = INTEGER(0, 1), channels = N('k'), each = N('c') * channels;
    REQUIRE(N('K') == 2 * channels && channels % LANES == 0);
    float *blended = RESULT(float, "rck");
    BEGIN;
    EACH(r, N('r')) EACH(column, N('c')) {
        const int at = r * each + column * channels;
        BY_VECTOR(k, channels) {
            const Real memory = load(memories + rows[r] * each + column * channels + k);
            const Real candidate = 2 * sigmoid(2 * load(gates + 2 * at + channels + k)) - 1;
            store(blended + at + k, memory + sigmoid(2 * load(gates + 2 * at + k)) * (candidate - memory));
        }
    }
    if (others_forget) memset(memories, 0, sizeof(float) * N('R') * each);
    EACH(r, N('r')) memcpy(memories + rows[r] * each, blended + r * each, sizeof(float) * each);
}

KERNEL(most) {
    const float *values = READ(float, "rck");
    const int rows = N('r'), each = N('c') * N('k');
    REQUIRE(rows > 0 && each % LANES == 0);
    float *result = RESULT(float, "1ck");
    BEGIN;
    BY_VECTOR(k, each) {
        Real most = load(values + k);
        for (int row = 1; row < rows; row++) most = at_least(most, load(values + row * each + k));
        store(result + k, most);
    }
}

KERNEL(pool) {
    const float *weights = READ(float, "Rsc"), *values = READ(float, "rck");
    const int columns = N('c'), channels = N('k');
    REQUIRE((N('R') == 1 || N('R') == N('r')) && channels % LANES == 0);
    float *results = RESULT(float, "rsk");
    BEGIN;
    EACH(row, N('r')) EACH(s, N('s')) BY_VECTOR(k, channels) {
        const float *its = weights + (row % N('R') * N('s') + s) * columns, *from = values + row * columns * channels + k;
        Real sums[4] = {0};
        int c = 0;
        for (; c + 4 <= columns; c += 4) UNROLLED(i, 4) sums[i] += its[c + i] * load(from + (c + i) * channels);
        for (; c < columns; c++) sums[0] += its[c] * load(from + c * channels);
        store(results + (row * N('s') + s) * channels + k, sums[0] + sums[1] + sums[2] + sums[3]);
    }
}

KERNELS(METHOD(apply), METHOD(blend), METHOD(most), METHOD(pool))
