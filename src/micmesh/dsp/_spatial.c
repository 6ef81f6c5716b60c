/* The hot loops of the spatial model: small Hermitian matrices, sixteen frequency bins at a time.
 * spatial_twin.py says the same in numpy, documents each function, and describes the packing. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <math.h>

#define LANES 16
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
    const Real *power = arrays[2];
    const float *doubt = arrays[4];
    Real *explained = arrays[7], *due = arrays[8];
    const int m = n.mics;
    Complex *x = work, *u = x + m, *upper = u + m;
    Real *mix = (Real *)(upper + m * m);
    EACH(t, n.tiles) {
        Real *precision = MATRIX(arrays[5]);
        EACH(k, m * m) mix[k] = (Real){0};
        EACH(c, n.classes) {
            const Real *shape = SHAPE(c), weight = power[c * n.tiles + t];
            EACH(k, m * m) mix[k] += weight * shape[k];
        }
        EACH(i, m) mix[i * i + 2 * i] *= 1 + doubt[i], read_bins(BINS(arrays[3], i), x + i);
        invert(mix, m, precision, upper);
        apply_conjugated(precision, x, m, u);
        EACH(i, m) write_conjugate_bins(u + i, BINS(arrays[6], i));
        outer(u, m, mix);
        EACH(c, n.classes) {
            const Real *shape = SHAPE(c);
            Real seen = {0}, expected = {0};
            EACH(i, m) {
                const int k = i * i, d = k + 2 * i;
                const Complex *row = (const Complex *)(shape + k);
                seen += 2 * dot(row, (const Complex *)(mix + k), i).re + shape[d] * mix[d];
                expected += 2 * dot(row, (const Complex *)(precision + k), i).re + shape[d] * precision[d];
            }
            explained[c * n.tiles + t] = seen, due[c * n.tiles + t] = expected;
        }
    }
}

PER_CPU static void steer(Sizes n, void **arrays, Complex *work) {
    const int32_t *references = arrays[2];
    Real *reach = arrays[6], *level = arrays[7];
    const int m = n.mics;
    Complex *u = work, *column = u + m, *product = column + m;
    EACH(t, n.tiles) {
        EACH(i, m) read_bins(BINS(arrays[4], i), u + i);
        EACH(c, n.classes) {
            const int reference = (uint32_t)references[c] % m;
            read_row(SHAPE(c), reference, m, column);
            EACH(i, m) column[i].im = -column[i].im;
            const Complex voice = dot(column, u, m);
            write_conjugate_bins(&voice, BINS(arrays[5], c));
            apply_conjugated(MATRIX(arrays[3]), column, m, product);
            EACH(i, m) product[i].im = -product[i].im;
            reach[c * n.tiles + t] = dot(column, product, m).re;
            level[c * n.tiles + t] = column[reference].re;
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

/* How many 4-byte items an argument must hold, by its letter in a function's signature. */
static Py_ssize_t items(char kind, Sizes n) {
    const Py_ssize_t bins = (Py_ssize_t)n.tiles * LANES;
    switch (kind) {
    case 'S': return n.stored * bins * n.mics * n.mics;
    case 'H': return bins * n.mics * n.mics;
    case 'X': return 2 * n.mics * bins;
    case 'V': return 2 * n.classes * bins;
    case 'P': return n.classes * bins;
    case 'f': return bins;
    case 'c': return n.classes;
    case 'm': return n.mics;
    default: return kind - '0';
    }
}

/* Checks the arrays against the signature, then runs the loop without the interpreter's lock.
 * The sizes come from the first array, (class, tile, packed, lane) or (tile, packed, lane), and the second. */
static PyObject *call(void (*loop)(Sizes, void **, Complex *), const char *signature, PyObject *arguments) {
    Py_buffer views[9];
    void *arrays[9];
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
    char *work = fits && n.stored && n.mics ? malloc(sizeof(Complex) * (4 * n.mics * n.mics + 1)) : NULL;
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
WRAP(fit, "ScPXmHXPP")
WRAP(steer, "SccHXVPP")
WRAP(spread, "HXX")
WRAP(gather, "HHHXff")
WRAP(reshape, "HHHmm3")

#define METHOD(name) {#name, call_##name, METH_VARARGS, NULL}
static PyMethodDef methods[] = {METHOD(fit), METHOD(steer), METHOD(spread), METHOD(gather), METHOD(reshape), {0}};
static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_spatial", NULL, 0, methods};

PyMODINIT_FUNC PyInit__spatial(void) { return PyModuleDef_Init(&definition); }
