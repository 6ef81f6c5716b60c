/* The kernels of embedding.py. */
#include "../native/_kernel.h"

KERNEL(rectify) {
    const float *hidden = READ(float, "sK"), *gains = READ(float, "k"), *offsets = READ(float, "k");
    const int width = N('k'), stride = N('K');
    REQUIRE(width <= stride && width % LANES == 0);
    float *results = RESULT(float, "s1k");
    BEGIN;
    EACH(step, N('s')) BY_VECTOR(k, width)
        store(results + step * width + k, at_least(load(hidden + step * stride + k) * load(gains + k) + load(offsets + k), all(0)));
}

KERNEL(append_gated) {
    float *hidden = CHANGE(float, "sK");
    const float *grown = READ(float, "1sk"), *gates = READ(float, "11k");
    const int width = N('k'), stride = N('K'), first = INTEGER(0, stride - width);
    REQUIRE(width % LANES == 0);
    BEGIN;
    BY_VECTOR(k, width) {
        const Real gate = sigmoid(load(gates + k));
        EACH(step, N('s')) store(hidden + step * stride + first + k, gate * load(grown + step * width + k));
    }
}

KERNELS(METHOD(rectify), METHOD(append_gated))
