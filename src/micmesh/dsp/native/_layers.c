/* The kernels of layers.py. */
#include "_layers.h"

/* An axis of length 1 is broadcast. */
static Strip strip_of(const Py_buffer *view) {
    const Index *shape = view->shape, *strides = view->strides;
    return (Strip){view->buf, shape[0] > 1 ? strides[0] : 0, shape[1] > 1 ? strides[1] : 0, strides[2], shape[2]};
}

KERNEL(apply) {
    const Layer layer = take_layer(call);
    const int count = INTEGER(1, MOST_ARRAYS), may_stride = !layer.is_rounded && layer.tap_rows * layer.tap_columns == 1;
    Strip arrays[MOST_ARRAYS];
    int channels = 0;
    EACH(a, count) {
        const Py_buffer *view = STRIDED(float, "rc?");
        if (!view) return;
        arrays[a] = strip_of(view), channels += arrays[a].channels;
        REQUIRE(may_stride || arrays[a].by_channel == sizeof(float) || arrays[a].channels == 1 || !view->len);
        REQUIRE(!layer.is_rounded || arrays[a].channels % PANEL == 0);
    }
    Job job;
    N('C') = (N('c') + layer.stride - 1) / layer.stride, job.plus_count = INTEGER(0, MOST_ARRAYS);
    REQUIRE(takes(&layer, channels));
    EACH(a, job.plus_count) {
        const Py_buffer *view = STRIDED(float, "??o");
        if (!view) return;
        job.plus[a] = strip_of(view);
        REQUIRE((view->shape[0] == 1 || view->shape[0] == N('r')) && (view->shape[1] == 1 || view->shape[1] == N('C')));
        REQUIRE(job.plus[a].by_channel == sizeof(float) || !view->len);
    }
    job.relu = INTEGER(0, 1), job.results = RESULT(float, "rCo");
    char *spare = SCRATCH(char, spare_bytes(&layer, N('r'), N('c')));
    BEGIN;
    run_layer(&layer, arrays, count, N('r'), N('c'), &job, spare);
}

KERNEL(rectify) {
    const float *values = READ(float, "rck"), *plus = READ(float, "RCk");
    const int columns = N('c'), channels = N('k'), by_column = (N('C') > 1) * channels, by_row = (N('R') > 1) * N('C') * channels;
    REQUIRE((N('R') == 1 || N('R') == N('r')) && (N('C') == 1 || N('C') == columns) && channels % LANES == 0);
    float *results = RESULT(float, "rck");
    BEGIN;
    EACH(row, N('r')) EACH(column, columns) {
        BY_VECTOR(k, channels) store(results + k, at_least(load(values + k) + load(plus + row * by_row + column * by_column + k), all(0)));
        values += channels, results += channels;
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

KERNELS(METHOD(apply), METHOD(rectify), METHOD(blend), METHOD(most), METHOD(pool))
