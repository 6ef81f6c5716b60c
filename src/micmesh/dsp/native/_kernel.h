/* How a kernel takes its arguments from Python, checks them, and gives back its results.
 *
 * A kernel first declares its arguments, in the order of its numpy twin's, and then its results. A tuple counts as its
 * items, and a list as its length and then its items. Nothing may be read before BEGIN, which leaves if a check failed.
 *
 * An array is described by a letter or a digit for each axis. Axes with the same letter must be equally long, and
 * N('x') is that length. A '?' fits any length. */
#pragma once
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <stdbool.h>
#include "_vectors.h"

typedef Py_ssize_t Index;
enum { MOST_ARGUMENTS = 64, MOST_RESULTS = 12, MOST_SCRATCH = 12, CACHE_LINE = 64, UNKNOWN = -1 };

typedef struct { const char *formats; int size; const char *name; PyObject *dtype; } Kind;
static Kind kinds[] = {{"f", 4, "float32"}, {"f", 8, "complex64"}, {"ilq", sizeof(Index), "intp"},
                       {"il", 4, "int32"}, {"b", 1, "int8"}, {"?", 1, "bool"}, {"d", 8, "float64"}};
enum { KIND_float, KIND_Pair, KIND_Index, KIND_int32_t, KIND_int8_t, KIND_bool, KIND_double, KINDS };
static PyObject *ndarray;

typedef struct {
    const char *name;
    bool failed;
    int n[128], count, taken, held, made, borrowed;
    PyObject *arguments[MOST_ARGUMENTS], *results[MOST_RESULTS];
    Py_buffer views[MOST_ARGUMENTS];
    void *scratch[MOST_SCRATCH];
    PyThreadState *thread;
} Call;

APART void *fail(Call *call, const char *expected, const char *detail) {
    if (!call->failed && !PyErr_Occurred())
        PyErr_Format(PyExc_ValueError, "%s, at argument %d: expected %s %s", call->name, call->taken, expected, detail);
    call->failed = true;
    return NULL;
}

APART void flatten(Call *call, PyObject *const *items, Index count, int depth) {
    EACH(i, count) {
        if (call->count == MOST_ARGUMENTS || depth > 4) return (void)fail(call, "fewer", "arguments");
        if (!PyTuple_Check(items[i])) call->arguments[call->count++] = items[i];
        if (PyTuple_Check(items[i]) || PyList_Check(items[i]))
            flatten(call, PySequence_Fast_ITEMS(items[i]), PySequence_Fast_GET_SIZE(items[i]), depth + 1);
    }
}

APART PyObject *take(Call *call) {
    return call->failed || call->taken == call->count ? fail(call, "more", "arguments") : call->arguments[call->taken++];
}

APART int take_integer(Call *call, int least, int most) {
    PyObject *item = take(call);
    const long value = !item ? least : PyList_Check(item) ? PyList_GET_SIZE(item) : PyLong_AsLong(item);
    if (value < least || value > most || PyErr_Occurred()) fail(call, "a number", "in range");
    return call->failed ? least : value;
}

APART const Py_buffer *take_view(Call *call, const Kind *kind, const char *axes, int flags) {
    PyObject *item = take(call);
    Py_buffer *view = call->views + call->held;
    if (!item || PyObject_GetBuffer(item, view, flags | PyBUF_FORMAT)) return fail(call, kind->name, axes);
    call->held++;
    const char *format = view->format + (view->format[0] == 'Z');
    bool fits = view->itemsize == kind->size && strchr(kind->formats, *format) && view->ndim == (int)strlen(axes);
    for (int axis = 0; fits && axis < view->ndim; axis++) {
        int *length = call->n + axes[axis];
        if (*length == UNKNOWN || axes[axis] == '?') *length = view->shape[axis];
        fits = *length == view->shape[axis] && view->strides[axis] % kind->size == 0;
    }
    return fits && view->len <= INT_MAX ? view : fail(call, kind->name, axes);
}

APART void *take_array(Call *call, const Kind *kind, const char *axes, int flags) {
    const Py_buffer *view = take_view(call, kind, axes, flags | PyBUF_C_CONTIGUOUS);
    return view ? view->buf : NULL;
}

APART const Index *take_indices(Call *call, const char *axis, int limit) {
    const Index *indices = take_array(call, kinds + KIND_Index, axis, 0);
    EACH(i, indices ? call->n[(int)*axis] : 0)
        if (indices[i] < 0 || indices[i] >= limit) return fail(call, "indices", "in range");
    return indices;
}

/* A new numpy array that starts on a cache line. The kernel must fill all of it. */
APART void *give(Call *call, const Kind *kind, const char *axes) {
    if (call->failed) return NULL;
    double size = kind->size;
    PyObject *shape = PyTuple_New(strlen(axes));
    for (int axis = 0; shape && axes[axis]; axis++) {
        PyObject *length = PyLong_FromLong(call->n[(int)axes[axis]]);
        size *= call->n[(int)axes[axis]];
        if (length) PyTuple_SET_ITEM(shape, axis, length);
        else Py_CLEAR(shape);
    }
    PyObject *bytes = shape && size <= INT_MAX ? PyByteArray_FromStringAndSize(NULL, size + CACHE_LINE) : NULL;
    char *start = bytes ? PyByteArray_AS_STRING(bytes) : NULL;
    const int offset = -(uintptr_t)start % CACHE_LINE;
    PyObject *array = bytes ? PyObject_CallFunction(ndarray, "OOOi", shape, kind->dtype, bytes, offset) : NULL;
    Py_XDECREF(shape);
    Py_XDECREF(bytes);
    if (!array) return fail(call, "a smaller", "result");
    call->results[call->made++] = array;
    return start + offset;
}

APART void *borrow(Call *call, size_t size) {
    char *start = malloc(size + CACHE_LINE);
    if (!start) return fail(call, "enough", "memory");
    call->scratch[call->borrowed++] = start;
    return start + -(uintptr_t)start % CACHE_LINE;
}

#define N(axis) (call->n[axis])
#define READ(type, axes) ((const type *)take_array(call, kinds + KIND_##type, axes, 0))
#define CHANGE(type, axes) ((type *)take_array(call, kinds + KIND_##type, axes, PyBUF_WRITABLE))
#define STRIDED(type, axes) take_view(call, kinds + KIND_##type, axes, PyBUF_STRIDES)
#define INDICES(axis, limit) take_indices(call, axis, limit)
#define INTEGER(least, most) take_integer(call, least, most)
#define RESULT(type, axes) ((type *)give(call, kinds + KIND_##type, axes))
#define SCRATCH(type, count) ({ \
    type *borrowed = call->failed ? NULL : borrow(call, sizeof(type) * (count)); \
    if (!borrowed) return; \
    borrowed; \
})
#define REQUIRE(condition) (void)(call->failed || (condition) || fail(call, "that", #condition))
#define BEGIN \
    REQUIRE(call->taken == call->count); \
    if (call->failed) return; \
    call->thread = PyEval_SaveThread()

#ifndef FIXED_AXES /* a module may give some letters their lengths, as in N('B') = 928 */
#define FIXED_AXES
#endif

APART PyObject *run(void (*kernel)(Call *), const char *name, PyObject *const *arguments, Index count) {
    Call state, *call = &state;
    call->name = name, call->failed = false, call->thread = NULL;
    call->count = call->taken = call->held = call->made = call->borrowed = 0;
    EACH(axis, 128) N(axis) = UNKNOWN;
    EACH(digit, 10) N('0' + digit) = digit;
    FIXED_AXES;
    N('l') = LANES;
    flatten(call, arguments, count, 0);
#ifdef X86 /* sums that fade would else become subnormal, which is slow */
    const unsigned modes = _mm_getcsr();
    _mm_setcsr(modes | _MM_FLUSH_ZERO_ON), kernel(call), _mm_setcsr(modes);
#else
    kernel(call);
#endif
    if (call->thread) PyEval_RestoreThread(call->thread);
    EACH(i, call->held) PyBuffer_Release(call->views + i);
    EACH(i, call->borrowed) free(call->scratch[i]);
    if (!call->failed && call->made < 2) return call->made ? call->results[0] : Py_NewRef(Py_None);
    PyObject *results = call->failed ? NULL : PyTuple_New(call->made);
    EACH(i, call->made) {
        if (results) PyTuple_SET_ITEM(results, i, call->results[i]);
        else Py_DECREF(call->results[i]);
    }
    return results;
}

APART PyObject *create(PyModuleDef *definition) {
    PyObject *numpy = PyImport_ImportModule("numpy");
    bool is_ready = numpy && (ndarray = PyObject_GetAttrString(numpy, "ndarray"));
    EACH(k, KINDS) is_ready = is_ready && (kinds[k].dtype = PyObject_CallMethod(numpy, "dtype", "s", kinds[k].name));
    Py_XDECREF(numpy);
    return is_ready ? PyModule_Create(definition) : NULL;
}

#define KERNEL(name) \
    static void name##_kernel(Call *call); \
    static PyObject *name##_method(PyObject *module, PyObject *const *arguments, Index count) { \
        return run(name##_kernel, #name, arguments, count); \
    } \
    static void name##_kernel(Call *call)

/* A module ends with KERNELS(METHOD(one), METHOD(other)). setup.py names it, after its file and its variant. */
#define METHOD(name) {#name, (PyCFunction)name##_method, METH_FASTCALL, NULL}
#define KERNELS(...) EXPAND_MODULE(MODULE, __VA_ARGS__)
#define EXPAND_MODULE(...) DEFINE_MODULE(__VA_ARGS__)
#define DEFINE_MODULE(name, ...) \
    static PyMethodDef methods[] = {__VA_ARGS__, {0}}; \
    static PyModuleDef definition = {PyModuleDef_HEAD_INIT, #name, NULL, -1, methods}; \
    PyMODINIT_FUNC PyInit_##name(void) { return create(&definition); }
