/* The codec, a block in one call. _codec.pyi documents each function, and reference.py is the numpy reference. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include "decoder.h"

enum { MAX_BYTES = 1160, MOST_PAIRED_BYTES = MAX_BYTES / 2 - 2, MOST_BYTES_SAVED = BLOCK / 32, MOST_WORDS = 255, LOW_BIN = 13 };
#define COARSEST_STEP_PER_RMS 0.65

static float passband[BLOCK];

INLINE double energy(const double *x, int count) {
    double sums[8] = {0}, total = 0;
    EACH(row, count / 8) EACH(i, 8) sums[i] += x[8 * row + i] * x[8 * row + i];
    EACH(i, 8) total += sums[i];
    return total;
}

PER_CPU double quieter_half(const float *spectrum) {
    float weighted[BLOCK];
    double block[BLOCK];
    EACH(i, BLOCK) weighted[i] = spectrum[i] * passband[i];
    idct(weighted, block);
    const double early = energy(block, HALF), late = energy(block + HALF, HALF);
    return sqrt((early < late ? early : late) / HALF);
}

PER_CPU double in_band(const float *spectrum) {
    double kept[BLOCK];
    EACH(i, BLOCK) kept[i] = spectrum[i];
    EACH(i, LOW_BIN) kept[i] = 0;
    return sqrt(energy(kept, BLOCK) / BLOCK);
}

static int index_below(double step) {
    int index = 0;
    for (int leap = STEPS / 2; leap; leap /= 2) index += leap * !(step < steps[index + leap]);
    return index;
}

/* These return the number of bytes, or -1 if the spectrum is too loud for that step. */
static int pack_words(const float *spectrum, float step, uint8_t *packed) {
    Stack stack;
    stack.state = stack.height = 0;
    if (!push_block(&stack, &book, spectrum, step)) return -1;
    memcpy(packed, stack.words, 4 * stack.height);
    return 4 * stack.height;
}

static int pack_layers(const float *spectrum, float step, uint8_t *packed) {
    float levels[BLOCK], rough[BLOCK] = {0};
    EACH(band, BANDS) {
        double sum = 0;
        float *own = levels + band * WIDTH;
        EACH(i, WIDTH) own[i] = rintf(spectrum[band * WIDTH + i] / step), sum += (double)own[i] * own[i];
        if (sum > book.rows[SIZES - 1].most_energy)
            EACH(i, WIDTH) own[i] -= rough[band * WIDTH + i] = COARSER * rintf(own[i] / COARSER);
    }
    const int first = pack_words(rough, COARSER, packed + 1);
    const int second = first < 0 || first > 4 * MOST_WORDS ? -1 : pack_words(levels, 1, packed + 1 + first);
    packed[0] = first / 4;
    return second < 0 ? -1 : 1 + first + second;
}

static int encode_spectrum(const float *spectrum, double step, int target, uint8_t *coded) {
    const int is_capped = target < MAX_BYTES;
    const int most = !is_capped ? MAX_BYTES : Py_MAX(target, MOST_PAIRED_BYTES);
    const int coarsest = is_capped ? index_below(COARSEST_STEP_PER_RMS * quieter_half(spectrum)) : STEPS;
    for (int index = Py_MIN(index_below(step), coarsest); index < STEPS; index++) {
        int size = pack_words(spectrum, steps[index], coded + 1);
        const int is_layered = size < 0 && !is_capped && LAYERED + index < PAIR_MARK;
        if (is_layered) size = pack_layers(spectrum, steps[index], coded + 1);
        if (size < 0) continue;
        const int excess = 1 + size - (index < coarsest ? target : most);
        coded[0] = index + LAYERED * is_layered;
        if (excess <= 0) return 1 + size;
        if (!is_layered) index = Py_MAX(index, Py_MIN(index + excess / MOST_BYTES_SAVED, coarsest) - 1);
    }
    return -1;
}

#include "filtered.h"

static PyObject *refuse(const char *why) { return PyErr_Format(PyExc_ValueError, "%s", why); }

/* Converters for PyArg_ParseTuple. The arguments keep their memory in place for the call, since no Python code runs. */
static int memory_of(PyObject *array, int flags, Py_ssize_t size, void **memory) {
    Py_buffer view;
    if (PyObject_GetBuffer(array, &view, flags)) return 0;
    const int fits = view.len == size && (uintptr_t)view.buf % sizeof(float) == 0;
    *memory = view.buf;
    PyBuffer_Release(&view);
    return fits || refuse("the arguments do not fit each other");
}
static int block_in(PyObject *array, void **memory) { return memory_of(array, PyBUF_SIMPLE, sizeof(float[BLOCK]), memory); }
static int block_out(PyObject *array, void **memory) { return memory_of(array, PyBUF_WRITABLE, sizeof(float[BLOCK]), memory); }

static PyObject *encode(PyObject *module, PyObject *arguments) {
    float *block, spectrum[BLOCK];
    uint8_t coded[2 + 2 * sizeof(Stack)];
    double step;
    int target;
    if (!PyArg_ParseTuple(arguments, "O&di", block_in, &block, &step, &target)) return NULL;
    dct(block, spectrum);
    const int size = encode_spectrum(spectrum, step, Py_MAX(target, 0), coded);
    return size < 0 ? refuse("not a block of sound") : PyBytes_FromStringAndSize((char *)coded, size);
}

static PyObject *encode_filtered(PyObject *module, PyObject *arguments) {
    float *block, spectrum[BLOCK];
    uint8_t *filter, coded[FILTER_HEADER + sizeof(Stack)];
    Py_ssize_t bands;
    double finest_step;
    int is_narrow, must_match, most_bytes, is_rough;
    if (!PyArg_ParseTuple(arguments, "O&y#ppdi", block_in, &block, &filter, &bands, &is_narrow, &must_match, &finest_step, &most_bytes))
        return NULL;
    if (bands != FILTER_BANDS || (is_narrow && must_match)) return refuse("not a filter");
    dct(block, spectrum);
    const int target = TARGET_SHARE * Py_MAX(most_bytes, 0);
    const Py_ssize_t size = encode_filtered_spectrum(spectrum, filter, is_narrow, must_match, finest_step, target, coded, &is_rough);
    if (size < 0 || size > most_bytes) Py_RETURN_NONE;
    return Py_BuildValue("y#N", coded, size, PyBool_FromLong(is_rough));
}

static PyObject *measure(PyObject *array, double (*of_spectrum)(const float *)) {
    float *block, spectrum[BLOCK];
    if (!block_in(array, (void **)&block)) return NULL;
    dct(block, spectrum);
    return PyFloat_FromDouble(of_spectrum(spectrum));
}
static PyObject *quieter_half_rms(PyObject *module, PyObject *array) { return measure(array, quieter_half); }
static PyObject *in_band_rms(PyObject *module, PyObject *array) { return measure(array, in_band); }

static PyObject *decode_blocks(PyObject *module, PyObject *arguments) {
    PyObject *list, *array, *verdicts;
    float *blocks;
    if (!PyArg_ParseTuple(arguments, "O!O", &PyList_Type, &list, &array)) return NULL;
    const Py_ssize_t count = PyList_GET_SIZE(list);
    if (!memory_of(array, PyBUF_WRITABLE, count * sizeof(float[BLOCK]), (void **)&blocks) || !(verdicts = PyList_New(count))) return NULL;
    for (Py_ssize_t row = 0; row < count; row++) {
        double block[BLOCK];
        char *coded;
        Py_ssize_t size;
        if (PyBytes_AsStringAndSize(PyList_GET_ITEM(list, row), &coded, &size)) return Py_DECREF(verdicts), NULL;
        const int is_filtered = size && (uint8_t)coded[0] == FILTERED_MARK;
        const int is_valid = (is_filtered ? decode_filtered : decode_block)((uint8_t *)coded, size, block);
        if (is_valid) EACH(i, BLOCK) blocks[row * BLOCK + i] = block[i];
        PyList_SET_ITEM(verdicts, row, PyBool_FromLong(is_valid));
    }
    return verdicts;
}

static PyObject *frame_into(PyObject *module, PyObject *arguments) {
    const uint8_t *coded;
    Py_ssize_t size;
    float *frame;
    double exact[BLOCK];
    if (!PyArg_ParseTuple(arguments, "y#O&", &coded, &size, block_out, &frame)) return NULL;
    if (!decode_frame(coded, size, exact)) return refuse("not a coded block");
    EACH(i, BLOCK) frame[i] = exact[i];
    Py_RETURN_NONE;
}

static PyObject *pcm(PyObject *module, PyObject *arguments) {
    const uint8_t *coded;
    Py_ssize_t size;
    double frame[BLOCK];
    int16_t samples[BLOCK];
    if (!PyArg_ParseTuple(arguments, "y#", &coded, &size)) return NULL;
    if (!decode_frame(coded, size, frame)) return refuse("not a coded block");
    return PyBytes_FromStringAndSize((char *)samples, round_to_pcm(frame, samples) * sizeof samples);
}

static PyObject *passthrough_into(PyObject *module, PyObject *arguments) {
    float *earlier, *later, *frame;
    double blocks[2 * BLOCK], exact[BLOCK];
    if (!PyArg_ParseTuple(arguments, "O&O&O&", block_in, &earlier, block_in, &later, block_out, &frame)) return NULL;
    EACH(i, BLOCK) blocks[i] = earlier[i], blocks[BLOCK + i] = later[i];
    pass_through(blocks, exact);
    EACH(i, BLOCK) frame[i] = exact[i];
    Py_RETURN_NONE;
}

static PyObject *pack(PyObject *module, PyObject *arguments) {
    float *spectrum, step;
    uint8_t packed[sizeof(Stack)];
    if (!PyArg_ParseTuple(arguments, "O&f", block_in, &spectrum, &step)) return NULL;
    const int size = pack_words(spectrum, step, packed);
    return size < 0 ? Py_NewRef(Py_None) : PyBytes_FromStringAndSize((char *)packed, size);
}

static PyObject *unpack(PyObject *module, PyObject *arguments) {
    const uint8_t *packed;
    Py_ssize_t size;
    float *spectrum, step;
    if (!PyArg_ParseTuple(arguments, "y#fO&", &packed, &size, &step, block_out, &spectrum)) return NULL;
    return PyBool_FromLong(unpack_words(packed, size, step, spectrum));
}

#define METHOD(name, flags) {#name, name, flags, NULL}
static PyMethodDef methods[] = {
    METHOD(encode, METH_VARARGS), METHOD(encode_filtered, METH_VARARGS),
    METHOD(quieter_half_rms, METH_O), METHOD(in_band_rms, METH_O),
    METHOD(decode_blocks, METH_VARARGS), METHOD(frame_into, METH_VARARGS), METHOD(pcm, METH_VARARGS),
    METHOD(passthrough_into, METH_VARARGS), METHOD(pack, METH_VARARGS), METHOD(unpack, METH_VARARGS), {0}};
static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_codec", NULL, 0, methods};

PyMODINIT_FUNC PyInit__codec(void) {
    PyObject *codebook = PyImport_ImportModule("micmesh.dsp.codec.codebook");
    PyObject *table = codebook ? PyObject_CallMethod(codebook, "book", NULL) : NULL;
    void *memory;
    const int has_book = table && memory_of(table, PyBUF_SIMPLE, sizeof book, &memory);
    if (has_book) memcpy(&book, memory, sizeof book);
    Py_XDECREF(table);
    Py_XDECREF(codebook);
    prepare_decoder();
    EACH(k, BLOCK) passband[k] = fmax(0, fmin(1, fmin((k * 7.8125 - 100) / 40, (7100 - k * 7.8125) / 500)));
    return has_book ? PyModuleDef_Init(&definition) : NULL;
}
