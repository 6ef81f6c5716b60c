/* The loops that visit every sample of every block: reading between samples, halving them, and predicting more.
 * codec/samples_reference.py is the numpy reference, and documents each function. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <math.h>
#include <stdint.h>

#define EACH(i, n) for (Py_ssize_t i = 0; i < (n); i++)
#if defined(__x86_64__) && defined(__GLIBC__)
#define PER_CPU __attribute__((target_clones("avx512f", "fma", "default")))
#else
#define PER_CPU
#endif

enum { LONG_BYTES = 1 << 15 }; /* of output, during which other threads may run */
enum { RUN = 16, PARTS = RUN / LANES, PHASES = 32, TAPS = 41, TERMS = 4, SPAN = RUN + TAPS - 1 };
enum { ORDER = 32, MOST_PREDICTED = 1024, SUMS = 16 };

typedef float Lanes __attribute__((vector_size(4 * LANES), aligned(4), may_alias));
typedef float Expansion[TAPS][TERMS];

PER_CPU static void read_runs(const Expansion *expansions, const float *samples, Py_ssize_t length, double start,
                              double step, float *out, Py_ssize_t count) {
    for (Py_ssize_t done = 0; done < count; done += RUN) {
        const double position = start + step * done, middle = position + (step - 1) * (RUN - 1) / 2;
        const double whole = floor(middle + 0.5), phase = floor((middle - whole + 0.5) * PHASES + 0.5);
        const Py_ssize_t first = (Py_ssize_t)whole - TAPS / 2;
        float padded[SPAN];
        const float *inputs = first >= 0 && first + SPAN <= length ? samples + first : padded;
        if (inputs == padded) EACH(i, SPAN) padded[i] = first + i >= 0 && first + i < length ? samples[first + i] : 0;

        Lanes terms[PARTS][TERMS] = {{{0}}}, sums[PARTS] = {{0}};
        EACH(tap, TAPS) EACH(part, PARTS) EACH(term, TERMS)
            terms[part][term] += *(const Lanes *)(inputs + part * LANES + tap) * expansions[(int)phase][tap][term];
        EACH(part, PARTS) {
            const float first_swing = position - whole - phase / PHASES + 0.5;
            Lanes swing;
            EACH(i, LANES) swing[i] = first_swing + (float)(step - 1) * (int)(part * LANES + i);
            EACH(term, TERMS) sums[part] = sums[part] * swing + terms[part][term];
        }
        if (count - done >= RUN) EACH(part, PARTS) ((Lanes *)(out + done))[part] = sums[part];
        else memcpy(out + done, sums, sizeof(float) * (count - done));
    }
}

/* Rounds to the nearest even, in integers, since not every processor has an instruction for it. */
PER_CPU static void halve(const float *restrict samples, uint16_t *restrict halves, Py_ssize_t count) {
    EACH(i, count) {
        const float aligned = fabsf(samples[i]) + 0.5f; /* its last bits are those of a subnormal half */
        uint32_t bits, tiny;
        memcpy(&bits, samples + i, 4), memcpy(&tiny, &aligned, 4);
        const uint32_t size = bits & 0x7fffffff, normal = (size - 0x38000000 + 0xfff + (size >> 13 & 1)) >> 13;
        const uint32_t finite = size < 0x38800000 ? tiny - 0x3f000000 : normal;
        halves[i] = (bits >> 16 & 0x8000) | (size < 0x47800000 ? finite : size > 0x7f800000 ? 0x7e00 : 0x7c00);
    }
}

static inline __attribute__((always_inline)) double dot(const double *x, const double *y, int count) {
    double sums[SUMS] = {0}, total = 0;
    EACH(row, count / SUMS) _Pragma("GCC unroll 4") EACH(i, SUMS) sums[i] += x[SUMS * row + i] * y[SUMS * row + i];
    for (int i = count - count % SUMS; i < count; i++) total += x[i] * y[i];
    EACH(i, SUMS) total += sums[i];
    return total;
}

PER_CPU static void burg(float *samples, int known, int length) {
    double forward[MOST_PREDICTED], backward[MOST_PREDICTED], sound[MOST_PREDICTED], taps[ORDER + 1] = {1}, last[ORDER + 1];
    EACH(i, known) sound[i] = forward[i] = backward[i] = samples[i];
    for (int order = 1; order <= ORDER; order++) {
        double *ahead = forward + order;
        const int count = known - order;
        const double reflection = -2 * dot(ahead, backward, count) / (dot(ahead, ahead, count) + dot(backward, backward, count) + 1e-20);
        memcpy(last, taps, sizeof taps);
        EACH(i, order + 1) taps[i] += reflection * last[order - i];
        EACH(i, count) {
            const double was = ahead[i];
            ahead[i] += reflection * backward[i], backward[i] += reflection * was;
        }
    }
    for (int at = known; at < length; at++) {
        double sum = 0;
        EACH(i, ORDER) sum -= taps[ORDER - i] * sound[at - ORDER + i];
        samples[at] = sound[at] = sum;
    }
}

static PyObject *refuse(void) { return PyErr_Format(PyExc_ValueError, "the arguments do not fit each other"); }

static PyObject *interpolate(PyObject *module, PyObject *arguments) {
    Py_buffer expansions, samples, out;
    double start, step;
    Py_ssize_t rows = 1;
    if (!PyArg_ParseTuple(arguments, "y*y*ddw*|n", &expansions, &samples, &start, &step, &out, &rows)) return NULL;
    const int fits = expansions.len == sizeof(Expansion[PHASES + 1]) && fabs(start) + fabs(step) * out.len < 1e15;
    PyThreadState *thread = out.len > LONG_BYTES ? PyEval_SaveThread() : NULL;
    EACH(row, fits ? rows : 0) {
        const Py_ssize_t length = samples.len / 4 / rows, count = out.len / 4 / rows;
        read_runs(expansions.buf, (float *)samples.buf + row * length, length, start, step, (float *)out.buf + row * count, count);
    }
    if (thread) PyEval_RestoreThread(thread);
    PyBuffer_Release(&expansions), PyBuffer_Release(&samples), PyBuffer_Release(&out);
    return fits ? Py_NewRef(Py_None) : refuse();
}

static PyObject *to_float16(PyObject *module, PyObject *arguments) {
    Py_buffer samples;
    if (!PyArg_ParseTuple(arguments, "y*", &samples)) return NULL;
    PyObject *halves = samples.len % 4 ? refuse() : PyBytes_FromStringAndSize(NULL, samples.len / 2);
    if (halves) halve(samples.buf, (uint16_t *)PyBytes_AS_STRING(halves), samples.len / 4);
    PyBuffer_Release(&samples);
    return halves;
}

static PyObject *predict(PyObject *module, PyObject *arguments) {
    Py_buffer samples;
    int known;
    if (!PyArg_ParseTuple(arguments, "w*i", &samples, &known)) return NULL;
    const int fits = ORDER < known && known <= samples.len / 4 && samples.len / 4 <= MOST_PREDICTED;
    if (fits) burg(samples.buf, known, samples.len / 4);
    PyBuffer_Release(&samples);
    return fits ? Py_NewRef(Py_None) : refuse();
}

#define METHOD(name) {#name, name, METH_VARARGS, NULL}
static PyMethodDef methods[] = {METHOD(interpolate), METHOD(to_float16), METHOD(predict), {0}};
static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_samples", NULL, 0, methods};

PyMODINIT_FUNC PyInit__samples(void) { return PyModuleDef_Init(&definition); }
