/* What the native loops of the tracker and of identity are made of: the checking of their arguments, and some maths. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <math.h>
#include <stdint.h>

#define EACH(i, n) for (int i = 0; i < (n); i++)
#define UNROLLED(i, n) _Pragma("GCC unroll 16") EACH(i, n) /* so that an array of sums lives in registers */
#define INLINE static inline __attribute__((always_inline))
#if defined(__x86_64__) && defined(__GLIBC__)
#define PER_CPU __attribute__((target_clones("avx512f", "fma", "default")))
#else
#define PER_CPU
#endif

enum { BLOCK = 1024, FIRST_BIN = 16, BINS = 192, CELLS = 8, RUN = BINS / CELLS, SLOTS = 8, BANDS = 22 };

INLINE float lesser(float a, float b) { return a < b ? a : b; }
INLINE float greater(float a, float b) { return a > b ? a : b; }
INLINE float clipped(float value, float least, float most) { return lesser(greater(value, least), most); }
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
INLINE int greatest(const float *values, int count, int wanted, int *places) {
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

/* A signature has a word for each argument. `#` is a number. An array's word is its type, as in `kind_of`; then `<` if
 * it is only read, or `>` if it is written; then a letter or a digit for each axis. Capitals have the fixed lengths
 * below. Axes with the same small letter must be equally long, and a loop finds that length at n['letter'].
 * Only the axes `w` to `z` may be empty, and no others may be long, since loops keep rows on the stack. */
typedef const int *Sizes;
typedef double Loop(Sizes n, void **arrays, const double *numbers, void *work);
enum { MOST_ARGUMENTS = 20, LONGEST_AXIS = 4096, ALIGNMENT = 64 };

static char kind_of(const Py_buffer *view) {
    const char *format = view->format + (*view->format == '=');
    if (!strcmp(format, "Zf")) return 'c';
    return format[1] ? 0 : *format == 'l' && view->itemsize == 8 ? 'q' : *format;
}

static int matches(int *n, const Py_buffer *view, const char *word) {
    if (kind_of(view) != *word || view->ndim != (int)strcspn(word + 2, " ")) return 0;
    EACH(i, view->ndim) {
        const int axis = word[2 + i], is_free = axis >= 'w';
        if (view->shape[i] < !is_free || view->shape[i] > (is_free ? INT_MAX : LONGEST_AXIS)) return 0;
        if (n[axis] < 0) n[axis] = Py_ISDIGIT(axis) ? axis - '0' : view->shape[i];
        if (n[axis] != view->shape[i]) return 0;
    }
    return 1;
}

/* Checks the arguments against the signature, and runs the loop. A loop refuses them by returning NaN. */
static PyObject *call(Loop *loop, const char *signature, size_t (*work_bytes)(Sizes), PyObject *const *given,
                      Py_ssize_t count) {
    Py_buffer views[MOST_ARGUMENTS];
    void *arrays[MOST_ARGUMENTS];
    double numbers[MOST_ARGUMENTS], result = NAN;
    int n[128], held = 0, read = 0, fits = 1;
    memset(n, -1, sizeof n);
    n['L'] = BLOCK, n['F'] = BINS, n['C'] = CELLS, n['R'] = RUN, n['S'] = SLOTS, n['B'] = BANDS, n['P'] = BINS / 4;
    for (const char *word = signature; fits && *word; word += strcspn(word, " "), word += *word == ' ') {
        if (!(fits = held + read < count)) break;
        PyObject *argument = given[held + read];
        const int flags = PyBUF_C_CONTIGUOUS | PyBUF_FORMAT | (word[1] == '>' ? PyBUF_WRITABLE : 0);
        if (*word == '#') numbers[read++] = PyFloat_AsDouble(argument), fits = !PyErr_Occurred();
        else if ((fits = !PyObject_GetBuffer(argument, views + held, flags)))
            arrays[held] = views[held].buf, fits = matches(n, views + held++, word);
    }
    fits = fits && held + read == count;
    char *work = fits ? malloc(work_bytes(n) + ALIGNMENT) : NULL;
    if (work) result = loop(n, arrays, numbers, work + -(uintptr_t)work % ALIGNMENT);
    EACH(i, held) PyBuffer_Release(views + i);
    if (fits && !work) return PyErr_NoMemory();
    free(work);
    if (isnan(result)) return PyErr_Format(PyExc_ValueError, "expected contiguous arrays that match %s", signature);
    return PyFloat_FromDouble(result);
}

/* Begins the definition of a loop that Python can call, which is given so many bytes to work in. */
#define LOOP(name, signature, bytes) \
    PER_CPU static double name(Sizes n, void **arrays, const double *numbers, void *work); \
    static size_t name##_work(Sizes n) { return bytes; } \
    static PyObject *call_##name(PyObject *module, PyObject *const *given, Py_ssize_t count) { \
        return call(name, signature, name##_work, given, count); \
    } \
    PER_CPU static double name(Sizes n, void **arrays, const double *numbers, void *work)
#define METHOD(name) {#name, (PyCFunction)call_##name, METH_FASTCALL, NULL}
#define MODULE(name, prepare, ...) \
    static PyMethodDef methods[] = {__VA_ARGS__, {0}}; \
    static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, #name, NULL, 0, methods}; \
    PyMODINIT_FUNC PyInit_##name(void) { \
        prepare; \
        return PyModuleDef_Init(&definition); \
    }
