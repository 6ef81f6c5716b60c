/* One block's sketch in one call. `sketch.reference_sketch` is the numpy reference. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include "../primitives/fourier.h"

enum { FIRST_BIN = 16, PHASE_BYTES = 48, BANDS = 22, SKETCH_BYTES = PHASE_BYTES + BANDS + 3 };
enum { FIRST_PITCH_BIN = 4, PITCH_BINS_END = 96, SHORTEST_PERIOD = 40, LONGEST_PERIOD = 240 };
static const short band_edges[BANDS + 1] = {2, 6, 11, 16, 22, 28, 34, 40, 48, 56, 64, 76, 88, 100, 112, 136, 160, 184, 208, 256, 320, 384, 448};
static float window[BLOCK];

static uint8_t to_byte(float level) { return level > 0 ? level < 255 ? level : 255 : 0; }
static uint8_t level_of(float power) { return to_byte((4.3429448f * logf(power + 1e-30f) + 160) / 0.75f + 0.5f); }

PER_CPU void sketch_block(const float *restrict block, uint8_t *restrict out) {
    Spectrum pairs, x;
    float peaks[32] = {0}, peak = 0;
    EACH(row, BLOCK / 32) EACH(i, 32) peaks[i] = Py_MAX(fabsf(block[32 * row + i]), peaks[i]);
    EACH(i, 32) peak = Py_MAX(peaks[i], peak);
    EACH(i, HALF) pairs.re[i] = block[2 * i] * window[2 * i], pairs.im[i] = block[2 * i + 1] * window[2 * i + 1];
    rfft(&pairs, &x);
    EACH(byte, PHASE_BYTES) {
        int bits = 0;
        EACH(i, 4) bits = bits << 2 | (x.re[FIRST_BIN + 4 * byte + i] < 0) << 1 | (x.im[FIRST_BIN + 4 * byte + i] < 0);
        *out++ = bits;
    }
    EACH(k, HALF + 1) x.re[k] = x.re[k] * x.re[k] + x.im[k] * x.im[k], x.im[k] = 0;
    EACH(band, BANDS) {
        double power = 0;
        for (int k = band_edges[band]; k < band_edges[band + 1]; k++) power += x.re[k];
        *out++ = level_of(power);
    }
    *out++ = level_of(peak * peak);

    EACH(k, PITCH_BINS_END) x.re[k] = k < FIRST_PITCH_BIN ? 0 : sqrt(x.re[k]);
    for (int k = PITCH_BINS_END; k <= HALF; k++) x.re[k] = 0;
    irfft(&x, &pairs);
    double best = -INFINITY;
    out[0] = SHORTEST_PERIOD;
    for (int period = SHORTEST_PERIOD; period < LONGEST_PERIOD; period++) {
        const double correlation = (period % 2 ? pairs.im : pairs.re)[period / 2];
        if (correlation > best) best = correlation, out[0] = period;
    }
    out[1] = to_byte(255 * best / (pairs.re[0] + 1e-30));
}

static PyObject *sketch(PyObject *module, PyObject *array) {
    Py_buffer block;
    uint8_t out[SKETCH_BYTES];
    if (PyObject_GetBuffer(array, &block, PyBUF_SIMPLE)) return NULL;
    const int fits = block.len == sizeof(float[BLOCK]) && (uintptr_t)block.buf % sizeof(float) == 0;
    if (fits) sketch_block(block.buf, out);
    PyBuffer_Release(&block);
    return fits ? PyBytes_FromStringAndSize((char *)out, sizeof out) : PyErr_Format(PyExc_ValueError, "not a block of float32");
}

static PyObject *sketch_each(PyObject *module, PyObject *blocks) {
    PyObject *each = PySequence_List(blocks);
    for (Py_ssize_t i = 0; each && i < PyList_GET_SIZE(each); i++) {
        PyObject *made = sketch(module, PyList_GET_ITEM(each, i));
        if (!made || PyList_SetItem(each, i, made)) Py_CLEAR(each);
    }
    return each;
}

static PyMethodDef methods[] = {{"sketch", sketch, METH_O, NULL}, {"sketch_each", sketch_each, METH_O, NULL}, {0}};
static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_sketch", NULL, 0, methods};

PyMODINIT_FUNC PyInit__sketch(void) {
    prepare_transforms();
    EACH(i, BLOCK) window[i] = phasor(2 * i + 1, 4 * BLOCK).im / HALF;
    return PyModuleDef_Init(&definition);
}
