/* The hot loops of the spatial model: small Hermitian matrices, several frequency bins at a time.
 * spatial_twin.py says the same in numpy, documents each function, and describes the packing. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <math.h>

#ifndef LANES /* setup.py sets it to the width of this machine's registers */
#define LANES 8
#endif
#define EACH(i, n) for (int i = 0; i < (n); i++)
#define INLINE static inline __attribute__((always_inline))
#if defined(__x86_64__) && defined(__GLIBC__)
#define PER_CPU __attribute__((target_clones("avx512f", "fma", "default")))
#else
#define PER_CPU
#endif

typedef float Real __attribute__((vector_size(4 * LANES), aligned(4), may_alias));
typedef struct { Real re, im; } Complex;
typedef struct { int stored, classes, tiles, mics; } Sizes;

/* The sum of a[k] conj(b[k]), in four chains that the processor can overlap. */
INLINE Complex dot(const Complex *a, const Complex *b, int n) {
    Real rr = {0}, ii = {0}, ir = {0}, ri = {0};
    EACH(k, n) {
        rr += a[k].re * b[k].re, ii += a[k].im * b[k].im;
        ir += a[k].im * b[k].re, ri += a[k].re * b[k].im;
    }
    return (Complex){rr + ii, ir - ri};
}

INLINE void raise_to(Real *value, const Real *least) {
    EACH(l, LANES) (*value)[l] = (*value)[l] > (*least)[l] ? (*value)[l] : (*least)[l];
}

INLINE void inverse_root(Real *value) { EACH(l, LANES) (*value)[l] = 1 / sqrtf((*value)[l]); }

INLINE void read_row(const Real *packed, int i, int m, Complex *row) {
    EACH(j, i) row[j] = (Complex){packed[i * i + 2 * j], packed[i * i + 2 * j + 1]};
    row[i] = (Complex){packed[i * i + 2 * i], {0}};
    for (int j = i + 1; j < m; j++) row[j] = (Complex){packed[j * j + 2 * i], -packed[j * j + 2 * i + 1]};
}

INLINE void unpack(const Real *packed, int m, Complex *full) { EACH(i, m) read_row(packed, i, m, full + i * m); }

INLINE void write_entry(Real *packed, int i, int j, const Complex *value) {
    packed[i * i + 2 * j] = value->re;
    if (j < i) packed[i * i + 2 * j + 1] = value->im;
}

/* out = conj(A x). The conjugate is what `dot` wants on its right. */
INLINE void apply_conjugated(const Real *packed, const Complex *x, int m, Complex *out) {
    EACH(i, m) {
        const Complex *row = (const Complex *)(packed + i * i);
        Real re = row[i].re * x[i].re, im = row[i].re * x[i].im;
        EACH(j, i) {
            re += row[j].re * x[j].re - row[j].im * x[j].im;
            im += row[j].re * x[j].im + row[j].im * x[j].re;
            out[j].re += row[j].re * x[i].re + row[j].im * x[i].im;
            out[j].im -= row[j].re * x[i].im - row[j].im * x[i].re;
        }
        out[i] = (Complex){re, -im};
    }
}

/* By Cholesky, which overwrites `packed`. A pivot that rounding has eaten is held above zero. */
INLINE void invert(Real *packed, int m, Real *inverse, Complex *upper) {
    EACH(i, m) {
        Complex *row = (Complex *)(packed + i * i);
        EACH(j, i) {
            const Complex *above = (const Complex *)(packed + j * j), sum = dot(row, above, j);
            row[j] = (Complex){(row[j].re - sum.re) * above[j].re, (row[j].im - sum.im) * above[j].re};
        }
        Real pivot = row[i].re - dot(row, row, i).re, least = 1e-6f * row[i].re;
        raise_to(&pivot, &least);
        inverse_root(&pivot);
        row[i].re = pivot;
        upper[i * m + i] = (Complex){pivot, {0}};
        EACH(j, i) {
            const Complex sum = dot(row + j, upper + j * m + j, i - j);
            upper[j * m + i] = (Complex){-pivot * sum.re, pivot * sum.im};
        }
    }
    EACH(i, m) EACH(j, i + 1) {
        const Complex entry = dot(upper + i * m + i, upper + j * m + i, m - i);
        write_entry(inverse, i, j, &entry);
    }
}

/* The packed u u^H, from conj(u). */
INLINE void outer(const Complex *conjugate, int m, Real *packed) {
    EACH(i, m) EACH(j, i + 1) {
        const Complex entry = dot(conjugate + j, conjugate + i, 1);
        write_entry(packed, i, j, &entry);
    }
}

INLINE void read_bins(const float *interleaved, Complex *to) {
    EACH(l, LANES) to->re[l] = interleaved[2 * l], to->im[l] = interleaved[2 * l + 1];
}

INLINE void write_conjugate_bins(const Complex *from, float *interleaved) {
    EACH(l, LANES) interleaved[2 * l] = from->re[l], interleaved[2 * l + 1] = -from->im[l];
}

#define BINS(array, row) ((float *)(array) + 2 * LANES * ((row) * n.tiles + t))
#define MATRIX(array) ((Real *)(array) + (size_t)t * m * m)
#define SHAPE(c) (MATRIX(arrays[0]) + (size_t)(((uint32_t *)arrays[1])[c] % n.stored) * n.tiles * m * m)

PER_CPU static void fit(Sizes n, void **arrays, Complex *work) {
    const uint32_t *references = arrays[2];
    const Real *powers = arrays[3], zero = {0}, tiny = zero + 1e-9f;
    const float *doubt = arrays[5];
    const int m = n.mics, each = n.classes * n.tiles;
    Real *explained = arrays[9], *due = explained + each, *voiced = due + each, *error = voiced + each;
    Real *level = error + each;
    Complex *x = work, *u = x + m, *column = u + m, *upper = column + m;
    Real *mix = (Real *)(upper + m * m);
    EACH(t, n.tiles) {
        Real *precision = MATRIX(arrays[6]);
        EACH(k, m * m) mix[k] = zero;
        EACH(c, n.classes) {
            const Real *shape = SHAPE(c), power = powers[c * n.tiles + t];
            EACH(k, m * m) mix[k] += power * shape[k];
        }
        EACH(i, m) mix[i * i + 2 * i] *= 1 + doubt[i], read_bins(BINS(arrays[4], i), x + i);
        invert(mix, m, precision, upper);
        apply_conjugated(precision, x, m, u);
        EACH(i, m) write_conjugate_bins(u + i, BINS(arrays[7], i));
        outer(u, m, mix);
        EACH(c, n.classes) {
            const int at = c * n.tiles + t, reference = references[c] % m;
            const Real *shape = SHAPE(c), power = powers[at];
            Real seen = zero, expected = zero, reach = zero;
            read_row(shape, reference, m, column); /* a row of R is the conjugate of its column */
            EACH(i, m) {
                const int k = i * i, d = k + 2 * i;
                const Complex *row = (const Complex *)(shape + k), *q = (const Complex *)(precision + k);
                const Complex left = dot(q, column, i);
                seen += 2 * dot(row, (const Complex *)(mix + k), i).re + shape[d] * mix[d];
                expected += 2 * dot(row, q, i).re + shape[d] * precision[d];
                reach += column[i].re * (2 * left.re + precision[d] * column[i].re);
                reach += column[i].im * (precision[d] * column[i].im - 2 * left.im);
            }
            Complex voice = dot(u, column, m);
            voice.re *= power, voice.im *= power;
            write_conjugate_bins(&voice, BINS(arrays[8], c));
            explained[at] = power * seen, due[at] = power * expected, level[at] = column[reference].re;
            voiced[at] = dot(&voice, &voice, 1).re, error[at] = power * (level[at] - power * reach);
            const Real least = 1e-5f * power * level[at];
            raise_to(explained + at, &tiny), raise_to(due + at, &tiny), raise_to(error + at, &least);
        }
    }
}

PER_CPU static void spread(Sizes n, void **arrays, Complex *work) {
    const int m = n.mics;
    Complex *u = work, *image = u + m;
    EACH(t, n.tiles) {
        EACH(i, m) read_bins(BINS(arrays[1], i), u + i);
        apply_conjugated(MATRIX(arrays[0]), u, m, image);
        EACH(i, m) write_conjugate_bins(image + i, BINS(arrays[2], i));
    }
}

PER_CPU static void gather(Sizes n, void **arrays, Complex *work) {
    const Real *weight = arrays[4], *keep = arrays[5];
    const int m = n.mics;
    Complex *u = work;
    Real *seen = (Real *)(u + m);
    EACH(t, n.tiles) {
        Real *gradient = MATRIX(arrays[0]), *evidence = MATRIX(arrays[1]), *precision = MATRIX(arrays[2]);
        EACH(i, m) read_bins(BINS(arrays[3], i), u + i), u[i].im = -u[i].im;
        outer(u, m, seen);
        EACH(k, m * m) {
            gradient[k] += weight[t] * (seen[k] - precision[k]);
            evidence[k] = keep[t] * evidence[k] + weight[t] * precision[k];
        }
    }
}

PER_CPU static void reshape(Sizes n, void **arrays, Complex *work) {
    const float *anchor = arrays[3], *loading = arrays[4], *settings = arrays[5];
    const float prior = settings[0], rate = settings[1], bound = settings[2];
    const int m = n.mics;
    Complex *left = work, *right = left + m * m, *step = right + m * m;
    Real *sum = (Real *)(step + m * m), *inverse = sum + m * m;
    EACH(t, n.tiles) {
        Real *shape = MATRIX(arrays[0]), *gradient = MATRIX(arrays[1]), *evidence = MATRIX(arrays[2]);
        EACH(k, m * m) sum[k] = shape[k];
        invert(sum, m, inverse, left);
        EACH(k, m * m) sum[k] = evidence[k] + prior * inverse[k];
        EACH(i, m) sum[i * i + 2 * i] *= 1.0001f;
        invert(sum, m, inverse, left);
        unpack(inverse, m, left), unpack(gradient, m, right);
        EACH(i, m) EACH(j, m) step[i * m + j] = dot(left + i * m, right + j * m, m);

        Real scale = {0}, least = scale + 1;
        EACH(i, m) EACH(j, m) scale += step[i * m + j].re * step[j * m + i].re - step[i * m + j].im * step[j * m + i].im;
        scale *= rate * rate / (bound * bound);
        raise_to(&scale, &least);
        inverse_root(&scale);
        EACH(k, m * m) step[k].re *= rate * scale, step[k].im *= rate * scale;
        EACH(i, m) step[i * m + i].re += 1;

        unpack(shape, m, right);
        EACH(i, m) {
            EACH(j, m) left[j] = dot(step + i * m, right + j * m, m);
            EACH(j, i + 1) {
                const Complex entry = dot(left, step + j * m, m);
                write_entry(shape, i, j, &entry);
            }
        }
        Real mean = {0}, level = {0};
        EACH(i, m) mean += shape[i * i + 2 * i] / (float)m;
        EACH(i, m) {
            shape[i * i + 2 * i] += loading[i] * (shape[i * i + 2 * i] + 0.01f * mean);
            level += anchor[i] * shape[i * i + 2 * i];
        }
        const Real shrink = 1 / level;
        EACH(k, m * m) shape[k] *= shrink, evidence[k] *= level, gradient[k] = (Real){0};
    }
}

PER_CPU static void smooth(Sizes n, void **arrays, Complex *work) {
    const float *taps = arrays[1];
    const int bins = n.tiles * LANES, reach = n.classes / 2;
    float *padded = (float *)work;
    EACH(row, n.stored) {
        const float *values = (const float *)arrays[0] + row * bins;
        memcpy(padded + reach, values, bins * sizeof(float));
        EACH(k, reach) padded[k] = values[0], padded[reach + bins + k] = values[bins - 1];
        EACH(t, n.tiles) {
            Real sum = {0};
            EACH(k, n.classes) sum += taps[k] * *(Real *)(padded + t * LANES + k);
            ((Real *)arrays[2])[row * n.tiles + t] = sum;
        }
    }
}

/* How many 4-byte items an argument must hold, by its letter in a function's signature. */
static Py_ssize_t items(char kind, Sizes n) {
    const Py_ssize_t bins = (Py_ssize_t)n.tiles * LANES;
    switch (kind) {
    case 'S': return n.stored * bins * n.mics * n.mics;
    case 'H': return bins * n.mics * n.mics;
    case 'X': return 2 * n.mics * bins;
    case 'V': return 2 * n.classes * bins;
    case 'P': return n.classes * bins;
    case 'F': return 5 * n.classes * bins;
    case 'f': return bins;
    case 'c': return n.classes;
    case 'm': return n.mics;
    default: return kind - '0';
    }
}

/* Checks the arrays against the signature, then runs the loop without the interpreter's lock.
 * The sizes come from the first array, (class, tile, packed, lane) or (tile, packed, lane), and the second. */
static PyObject *call(void (*loop)(Sizes, void **, Complex *), const char *signature, PyObject *arguments) {
    Py_buffer views[10];
    void *arrays[10];
    const int count = (int)strlen(signature);
    int held = 0, fits = PyTuple_Size(arguments) == count;
    while (fits && held < count) {
        fits = !PyObject_GetBuffer(PyTuple_GetItem(arguments, held), views + held, PyBUF_CONTIG);
        held += fits;
    }
    Sizes n = {0};
    if (fits && (fits = views[0].ndim >= 3)) {
        const Py_ssize_t *last = views[0].shape + views[0].ndim - 1;
        n = (Sizes){(int)views[0].shape[0], (int)(views[1].len / 4), (int)last[-2], (int)sqrt((double)last[-1])};
    }
    EACH(i, held) arrays[i] = views[i].buf, fits &= views[i].len == 4 * items(signature[i], n);
    const size_t room = 4 * n.mics * (n.mics + 1) + n.tiles + n.classes; /* enough for any of the loops */
    char *work = fits && n.stored && n.mics && n.tiles ? malloc(sizeof(Complex) * room) : NULL;
    if (work) {
        Py_BEGIN_ALLOW_THREADS
        loop(n, arrays, (Complex *)(work + -(uintptr_t)work % sizeof(Real)));
        Py_END_ALLOW_THREADS
    }
    EACH(i, held) PyBuffer_Release(views + i);
    if (!work) return PyErr_Format(PyExc_ValueError, "expected contiguous arrays that match %s", signature);
    free(work);
    Py_RETURN_NONE;
}

#define WRAP(name, signature) \
    static PyObject *call_##name(PyObject *module, PyObject *arguments) { return call(name, signature, arguments); }
WRAP(fit, "SccPXmHXVF")
WRAP(spread, "HXX")
WRAP(gather, "HHHXff")
WRAP(reshape, "HHHmm3")
WRAP(smooth, "ScS")

#define METHOD(name) {#name, call_##name, METH_VARARGS, NULL}
static PyMethodDef methods[] = {METHOD(fit), METHOD(spread), METHOD(gather), METHOD(reshape), METHOD(smooth), {0}};
static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_spatial", NULL, -1, methods};

PyMODINIT_FUNC PyInit__spatial(void) {
    PyObject *module = PyModule_Create(&definition);
    if (module && PyModule_AddIntMacro(module, LANES) < 0) Py_CLEAR(module);
    return module;
}
