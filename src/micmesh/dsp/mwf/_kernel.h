/* What the filter's native loops are made of: vectors of neighbouring bins, and the checking of arrays from Python. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <math.h>

#ifndef LANES /* setup.py sets it to the width of this machine's registers */
#define LANES 8
#endif
#define EACH(i, n) for (int i = 0; i < (n); i++)
#define UNROLLED(i, n) _Pragma("GCC unroll 8") EACH(i, n) /* so that an array of sums lives in registers */
#define INLINE static inline __attribute__((always_inline))
#if defined(__x86_64__) && defined(__GLIBC__)
#define PER_CPU __attribute__((target_clones("avx512f", "fma", "default")))
#else
#define PER_CPU
#endif

typedef float Real __attribute__((vector_size(4 * LANES), aligned(4), may_alias));
typedef int32_t Bits __attribute__((vector_size(4 * LANES), aligned(4), may_alias));
typedef struct { Real re, im; } Complex;

INLINE int lesser(int a, int b) { return a < b ? a : b; }

INLINE Real at_least(Real value, Real least) {
    EACH(l, LANES) value[l] = value[l] > least[l] ? value[l] : least[l];
    return value;
}

INLINE Real inverse_root(Real value) {
    EACH(l, LANES) value[l] = 1 / sqrtf(value[l]);
    return value;
}

INLINE Real power_of(Complex a) { return a.re * a.re + a.im * a.im; }
INLINE Complex conjugate(Complex a) { return (Complex){a.re, -a.im}; }
INLINE Complex scaled(Complex a, Real by) { return (Complex){a.re * by, a.im * by}; }

INLINE Complex plus_product(Complex sum, Complex a, Complex b) {
    return (Complex){sum.re + a.re * b.re - a.im * b.im, sum.im + a.re * b.im + a.im * b.re};
}

INLINE Complex product(Complex a, Complex b) { return (Complex){a.re * b.re - a.im * b.im, a.re * b.im + a.im * b.re}; }

/* numpy keeps each bin's real and imaginary parts together. */
INLINE Complex read_bins(const void *spectra, int tile) {
    const float *pairs = (const float *)spectra + 2 * LANES * tile;
    float re[LANES], im[LANES];
    EACH(l, LANES) re[l] = pairs[2 * l], im[l] = pairs[2 * l + 1];
    return (Complex){*(Real *)re, *(Real *)im};
}

INLINE void write_bins(void *spectra, int tile, Complex value) {
    float *pairs = (float *)spectra + 2 * LANES * tile;
    EACH(l, LANES) pairs[2 * l] = value.re[l], pairs[2 * l + 1] = value.im[l];
}

/* A signature has a word for each array, with a letter or a digit for each axis; a leading * marks complex numbers.
 * Axes with the same letter must be equally long, and a loop finds that length at n['letter'].
 * Some are fixed: `l` is LANES, `b` is bins, `t` is their tiles, and `p` is the packed square of `m`. */
typedef const int *Sizes;
typedef void Loop(Sizes n, void **arrays, Real *work);
enum { MOST_ARRAYS = 20 };

static int agrees(int *n, int axis, Py_ssize_t length) {
    if (!n[axis]) n[axis] = Py_ISDIGIT(axis) ? axis - '0' : (int)length;
    return length > 0 && n[axis] == length;
}

static int matches(int *n, const Py_buffer *view, const char *word) {
    const int paired = *word == '*';
    int fits = view->itemsize == (paired ? 8 : 4) && view->ndim == (int)strcspn(word + paired, " ");
    EACH(axis, view->ndim) fits = fits && agrees(n, word[paired + axis], view->shape[axis]);
    return fits;
}

/* Checks the arrays against the signature, then runs the loop without the interpreter's lock. */
static PyObject *call(Loop *loop, const char *signature, size_t (*work_vectors)(Sizes), PyObject *arguments) {
    Py_buffer views[MOST_ARRAYS];
    void *arrays[MOST_ARRAYS];
    int n[128] = {['l'] = LANES}, held = 0, fits = 1;
    for (const char *word = signature; fits && *word; word += strcspn(word, " "), word += *word == ' ') {
        fits = held < PyTuple_Size(arguments) &&
               !PyObject_GetBuffer(PyTuple_GetItem(arguments, held), views + held, PyBUF_CONTIG);
        if (fits) arrays[held] = views[held].buf, fits = matches(n, views + held++, word);
    }
    fits = fits && held == PyTuple_Size(arguments) && (!n['p'] || n['p'] == n['m'] * n['m']);
    fits = fits && (!n['b'] || (n['b'] % LANES == 0 && agrees(n, 't', n['b'] / LANES)));
    char *work = fits ? malloc(sizeof(Real) * (work_vectors(n) + 1)) : NULL;
    if (work) {
        Py_BEGIN_ALLOW_THREADS
        loop(n, arrays, (Real *)(work + -(uintptr_t)work % sizeof(Real)));
        Py_END_ALLOW_THREADS
    }
    EACH(i, held) PyBuffer_Release(views + i);
    if (!work) return PyErr_Format(PyExc_ValueError, "expected contiguous arrays that match %s", signature);
    free(work);
    Py_RETURN_NONE;
}

/* Begins the definition of a loop that Python can call, which is given so many vectors to work in.
 * Its `arrays` are the arguments of its numpy reference, in order. */
#define LOOP(name, signature, vectors) \
    PER_CPU static void name(Sizes n, void **arrays, Real *work); \
    static size_t name##_work(Sizes n) { return vectors; } \
    static PyObject *call_##name(PyObject *module, PyObject *arguments) { \
        return call(name, signature, name##_work, arguments); \
    } \
    PER_CPU static void name(Sizes n, void **arrays, Real *work)
#define METHOD(name) {#name, call_##name, METH_VARARGS, NULL}
