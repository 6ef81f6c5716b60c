/* The kernels of embedding.py. */
#include "../native/_layers.h"

typedef struct { float *dense; const float *gains, *offsets; int steps, stride, width; Layer layer; } Squeeze;

static Squeeze take_squeeze(Call *call) {
    Squeeze it;
    it.dense = CHANGE(float, "sK"), it.gains = READ(float, "w"), it.offsets = READ(float, "w"), it.layer = take_layer(call);
    it.steps = N('s'), it.stride = N('K'), it.width = N('w');
    REQUIRE(it.steps > 0 && it.width <= it.stride && it.width % LANES == 0 && takes(&it.layer, it.width) && it.layer.stride == 1);
    return it;
}

static void apply_to(const Layer *layer, const float *inputs, int rows, int columns, int relu, float *results, char *spare) {
    const int channels = layer->inputs / layer->tap_rows / layer->tap_columns, size = sizeof(float);
    const Strip strip = {(const char *)inputs, columns * channels * size, channels * size, size, channels};
    Job job;
    job.plus_count = 0, job.relu = relu, job.results = results;
    run_layer(layer, &strip, 1, rows, columns, &job, spare);
}

static void run_squeeze(const Squeeze *it, int relu, float *rectified, float *results, char *spare) {
    const float *dense = it->dense, *gains = it->gains, *offsets = it->offsets;
    const int width = it->width, stride = it->stride;
    EACH(step, it->steps) BY_VECTOR(k, width)
        store(rectified + step * width + k, at_least(load(dense + step * stride + k) * load(gains + k) + load(offsets + k), all(0)));
    apply_to(&it->layer, rectified, it->steps, 1, relu, results, spare);
}

KERNEL(squeeze) {
    const Squeeze it = take_squeeze(call);
    const int relu = INTEGER(0, 1);
    float *results = RESULT(float, "so"), *rectified = SCRATCH(float, it.steps * it.width);
    char *spare = SCRATCH(char, spare_bytes(&it.layer, it.steps, 1));
    BEGIN;
    run_squeeze(&it, relu, rectified, results, spare);
}

KERNEL(grow) {
    const Squeeze it = take_squeeze(call);
    const Layer context = take_layer(call), gate = take_layer(call), local = take_layer(call);
    const int steps = it.steps, inner = it.layer.outputs, growth = local.outputs;
    REQUIRE(takes(&context, inner) && takes(&gate, context.outputs) && takes(&local, inner) && local.stride == 1);
    REQUIRE(gate.outputs == growth && it.width + growth <= it.stride && growth % LANES == 0 && inner % LANES == 0);
    float *rectified = SCRATCH(float, steps * it.width), *squeezed = SCRATCH(float, (steps + 1) * (inner + growth) + context.outputs);
    char *spare = SCRATCH(char, spare_bytes(&it.layer, steps, 1) + spare_bytes(&context, 1, 1) + spare_bytes(&gate, 1, 1) +
                                    spare_bytes(&local, 1, steps));
    BEGIN;
    float *mean = squeezed + steps * inner, *grown = mean + inner, *gates = grown + steps * growth, *summary = gates + growth;
    fetch_weights(&it.layer, PANEL);
    run_squeeze(&it, true, rectified, squeezed, spare);
    fetch_weights(&local, growth), fetch_weights(&context, context.outputs), fetch_weights(&gate, growth);
    BY_VECTOR(k, inner) {
        Real sum = {0};
        EACH(step, steps) sum += load(squeezed + step * inner + k);
        store(mean + k, sum / (float)steps);
    }
    apply_to(&local, squeezed, 1, steps, false, grown, spare);
    apply_to(&context, mean, 1, 1, true, summary, spare), apply_to(&gate, summary, 1, 1, false, gates, spare);
    BY_VECTOR(k, growth) {
        const Real opening = sigmoid(load(gates + k));
        EACH(step, steps) store(it.dense + step * it.stride + it.width + k, opening * load(grown + step * growth + k));
    }
}

KERNELS(METHOD(squeeze), METHOD(grow))
