/* The hot loops of the spatial model: small Hermitian matrices, several frequency bins at a time.
 * spatial_reference.py says the same in numpy, documents each function, and describes the packing.
 *
 * The algebra is done on blocks of 2 by 2 entries, whose sums stay in registers and need half the loads. An odd
 * number of mics is made even with one that nothing is coupled to. A Hermitian matrix is held as its lower triangle
 * of blocks, and inverted in place, so that for 24 mics it stays in the first-level cache. */
#include "_kernel.h"

typedef struct { Complex at[2][2]; } Block;
enum { PLAIN, ADJOINT };
enum { AT_ONCE = 4 }; /* SCMs whose traces are summed together */

#define ENTRIES(i, j) UNROLLED(i, 2) UNROLLED(j, 2)
#define LOWER(i, j) ((i) * ((i) + 1) / 2 + (j))
#define ENTRY(blocks, i, j) (blocks)[LOWER((i) / 2, (j) / 2)].at[(i) % 2][(j) % 2]
#define MATRIX(array) ((Real *)(array) + (size_t)t * m * m)
#define SQUARE_VECTORS (2 * (n['m'] + 1) * (n['m'] + 1))

/* Matrices that will be needed next. They are too many for the caches, so they are fetched during the arithmetic. */
typedef struct { const Real **packed; int count, next, stop; } Ahead;

INLINE void fetch(Ahead *ahead) {
    if (ahead->next >= ahead->stop) return;
    EACH(c, ahead->count) __builtin_prefetch(ahead->packed[c] + ahead->next, 0, 2);
    ahead->next += 64 / sizeof(Real);
}

INLINE void add_product(Block *sum, const Block *a, int a_is, const Block *b, int b_is) {
    UNROLLED(k, 2) ENTRIES(i, j) {
        const Complex left = a_is == ADJOINT ? conjugate(a->at[k][i]) : a->at[i][k];
        sum->at[i][j] = plus_product(sum->at[i][j], left, b_is == ADJOINT ? conjugate(b->at[j][k]) : b->at[k][j]);
    }
}

/* One row of blocks times the adjoint of another. */
INLINE Block dot(const Block *a, const Block *b, int count) {
    Block sum = {0};
    EACH(k, count) add_product(&sum, a + k, PLAIN, b + k, ADJOINT);
    return sum;
}

INLINE Complex read_entry(const Real *packed, int m, int i, int j) {
    if (i >= m || j >= m) return (Complex){0};
    if (i == j) return (Complex){packed[i * i + 2 * i], {0}};
    if (i > j) return (Complex){packed[i * i + 2 * j], packed[i * i + 2 * j + 1]};
    return (Complex){packed[j * j + 2 * i], -packed[j * j + 2 * i + 1]};
}

/* Of a block on or below the diagonal, the entries that a packed matrix has room for. */
INLINE void write_block(Real *packed, int m, int row, int column, const Block *block) {
    ENTRIES(down, across) {
        const int i = 2 * row + down, j = 2 * column + across;
        if (i < m && j <= i) packed[i * i + 2 * j] = block->at[down][across].re;
        if (i < m && j < i) packed[i * i + 2 * j + 1] = block->at[down][across].im;
    }
}

INLINE void unpack(const Real *packed, int m, Block *square) {
    const int half = (m + 1) / 2;
    EACH(row, half) EACH(column, half) ENTRIES(i, j)
        square[row * half + column].at[i][j] = read_entry(packed, m, 2 * row + i, 2 * column + j);
}

/* The lower triangle of a weighted sum of packed matrices. */
INLINE void mix(const Real **packed, const Real *weights, int count, int m, Block *lower) {
    if (m % 2) {
        EACH(j, m) ENTRY(lower, m, j) = (Complex){0};
        ENTRY(lower, m, m).re = (Real){0} + 1;
    }
    EACH(i, m) {
        EACH(j, i) {
            Complex sum = {0};
            const int k = i * i + 2 * j;
            EACH(c, count) sum.re += weights[c] * packed[c][k], sum.im += weights[c] * packed[c][k + 1];
            ENTRY(lower, i, j) = sum;
        }
        Real diagonal = {0};
        EACH(c, count) diagonal += weights[c] * packed[c][i * i + 2 * i];
        ENTRY(lower, i, i).re = diagonal;
    }
}

/* The inverse of the Cholesky factor of `whole` less `spent`. A pivot that rounding has eaten is held above zero. */
INLINE Block pivot(const Block *whole, const Block *spent) {
    const Real first = whole->at[0][0].re, second = whole->at[1][1].re;
    const Real top = inverse_root(at_least(first - spent->at[0][0].re, 1e-6f * first));
    const Complex left = {whole->at[1][0].re - spent->at[1][0].re, whole->at[1][0].im - spent->at[1][0].im};
    const Complex below = scaled(left, top);
    const Real bottom = inverse_root(at_least(second - spent->at[1][1].re - power_of(below), 1e-6f * second));
    Block inverse = {0};
    inverse.at[0][0].re = top, inverse.at[1][0] = scaled(below, -top * bottom), inverse.at[1][1].re = bottom;
    return inverse;
}

/* Turns a matrix into its whitener: the lower triangular W for which W^H W is its inverse. */
INLINE void whiten(Block *lower, int half, Ahead *ahead) {
    EACH(i, half) {
        Block *row = lower + LOWER(i, 0);
        EACH(j, i) {
            fetch(ahead);
            Block rest = dot(row, lower + LOWER(j, 0), j);
            ENTRIES(a, b) {
                rest.at[a][b].re = row[j].at[a][b].re - rest.at[a][b].re;
                rest.at[a][b].im = row[j].at[a][b].im - rest.at[a][b].im;
            }
            const Block *diagonal = lower + LOWER(j, j);
            UNROLLED(a, 2) {
                const Complex right = scaled(rest.at[a][1], diagonal->at[1][1].re);
                row[j].at[a][0] = scaled(rest.at[a][0], diagonal->at[0][0].re);
                row[j].at[a][1] = plus_product(right, rest.at[a][0], conjugate(diagonal->at[1][0]));
            }
        }
        const Block spent = dot(row, row, i);
        row[i] = pivot(row + i, &spent);
    }
    EACH(i, half) EACH(j, i) {
        Block *row = lower + LOWER(i, 0), sum = {0};
        fetch(ahead);
        for (int k = j; k < i; k++) add_product(&sum, row + k, PLAIN, lower + LOWER(k, j), PLAIN);
        UNROLLED(b, 2) {
            const Complex below = product(row[i].at[1][0], sum.at[0][b]);
            row[j].at[0][b] = scaled(sum.at[0][b], -row[i].at[0][0].re);
            row[j].at[1][b].re = -below.re - row[i].at[1][1].re * sum.at[1][b].re;
            row[j].at[1][b].im = -below.im - row[i].at[1][1].re * sum.at[1][b].im;
        }
    }
}

INLINE void write_inverse(const Block *whitener, int m, Real *packed, Ahead *ahead) {
    const int half = (m + 1) / 2;
    EACH(i, half) EACH(j, i + 1) {
        Block sum = {0};
        fetch(ahead);
        for (int k = i; k < half; k++)
            add_product(&sum, whitener + LOWER(k, i), ADJOINT, whitener + LOWER(k, j), PLAIN);
        write_block(packed, m, i, j, &sum);
    }
}

INLINE void apply(const Real *packed, const Complex *x, int m, Complex *out) {
    EACH(i, m) {
        const Complex *row = (const Complex *)(packed + i * i);
        Complex sum = scaled(x[i], row[i].re);
        EACH(j, i) sum = plus_product(sum, row[j], x[j]), out[j] = plus_product(out[j], conjugate(row[j]), x[i]);
        out[i] = sum;
    }
}

/* u^H R u and the trace of Q R, for AT_ONCE SCMs. */
INLINE void traces(const Real **covariances, const Real *precision, const Complex *u, int m, Real *observed,
                   Real *expected, Ahead *ahead) {
    Real with_u[AT_ONCE] = {0}, with_q[AT_ONCE] = {0};
    EACH(i, m) {
        EACH(j, i) {
            const int k = i * i + 2 * j;
            const Complex outer = product(u[i], conjugate(u[j]));
            if (j % 2) fetch(ahead);
            UNROLLED(c, AT_ONCE) {
                with_u[c] = with_u[c] + covariances[c][k] * outer.re + covariances[c][k + 1] * outer.im;
                with_q[c] = with_q[c] + covariances[c][k] * precision[k] + covariances[c][k + 1] * precision[k + 1];
            }
        }
        const int k = i * i + 2 * i; /* the diagonal counts once, and the rest twice */
        const Real outer = power_of(u[i]) / 2, own = precision[k] / 2;
        UNROLLED(c, AT_ONCE) with_u[c] += covariances[c][k] * outer, with_q[c] += covariances[c][k] * own;
    }
    UNROLLED(c, AT_ONCE) observed[c] = 2 * with_u[c], expected[c] = 2 * with_q[c];
}

LOOP(fit, "stpl c c cb mb *mb kpl *mb mb *cb 3cb", 4 * SQUARE_VECTORS + 3 * (n['c'] + AT_ONCE)) {
    const uint32_t *places = arrays[1], *references = arrays[2];
    const int m = n['m'], half = (m + 1) / 2, sources = n['c'], tiles = n['t'], each = sources * tiles;
    const Real *covariances[sources + AT_ONCE], *diagonal = arrays[4];
    Real *precision_diagonal = arrays[8], *observed = arrays[10], *expected = observed + each, *reach = expected + each;
    Real *power = work, *with_u = power + sources, *with_q = with_u + sources + AT_ONCE;
    Complex *x = (Complex *)(with_q + sources + AT_ONCE), *u = x + m;
    Block *rows = (Block *)(u + m), *whitener = rows + half;
    EACH(t, tiles) {
        Real *precision = (Real *)arrays[6] + (size_t)(t % n['k']) * m * m;
        EACH(c, sources) covariances[c] = (Real *)arrays[0] + ((size_t)(places[c] % n['s']) * tiles + t) * m * m;
        EACH(c, AT_ONCE) covariances[sources + c] = covariances[sources - 1];
        EACH(c, sources) power[c] = ((Real *)arrays[3])[c * tiles + t];
        mix(covariances, power, sources, m, whitener);
        EACH(i, m) {
            ENTRY(whitener, i, i).re = 1.0001f * ENTRY(whitener, i, i).re + diagonal[i * tiles + t];
            x[i] = read_bins(arrays[5], i * tiles + t);
        }
        Ahead ahead = {covariances, sources, m * m, t + 1 < tiles ? 2 * m * m : 0};
        whiten(whitener, half, &ahead);
        write_inverse(whitener, m, precision, &ahead);
        apply(precision, x, m, u);
        EACH(i, m) write_bins(arrays[7], i * tiles + t, u[i]);
        EACH(i, m) precision_diagonal[i * tiles + t] = precision[i * (i + 2)];

        for (int first = 0; first < sources; first += 2) {
            Real whitened_power[2] = {0};
            Complex beam[2] = {0};
            UNROLLED(side, 2) {
                const int c = lesser(first + side, sources - 1), reference = references[c] % m;
                EACH(j, 2 * half) rows[j / 2].at[side][j % 2] = read_entry(covariances[c], m, reference, j);
                EACH(j, m) beam[side] = plus_product(beam[side], rows[j / 2].at[side][j % 2], u[j]);
            }
            EACH(i, half) {
                fetch(&ahead), fetch(&ahead);
                const Block white = dot(whitener + LOWER(i, 0), rows, i + 1);
                ENTRIES(down, side) whitened_power[side] += power_of(white.at[down][side]);
            }
            EACH(side, lesser(2, sources - first)) {
                write_bins(arrays[9], (first + side) * tiles + t, beam[side]);
                reach[(first + side) * tiles + t] = whitened_power[side];
            }
        }
        for (int c = 0; c < sources; c += AT_ONCE)
            traces(covariances + c, precision, u, m, with_u + c, with_q + c, &ahead);
        EACH(c, sources) observed[c * tiles + t] = with_u[c], expected[c * tiles + t] = with_q[c];
    }
}

LOOP(spread, "tpl *mb *mb", 4 * n['m']) {
    const int m = n['m'];
    Complex *u = (Complex *)work, *image = u + m;
    EACH(t, n['t']) {
        EACH(i, m) u[i] = read_bins(arrays[1], i * n['t'] + t);
        apply(MATRIX(arrays[0]), u, m, image);
        EACH(i, m) write_bins(arrays[2], i * n['t'] + t, image[i]);
    }
}

LOOP(gather, "tpl tpl tpl *mb b b", 2 * n['m']) {
    const int m = n['m'];
    Complex *u = (Complex *)work;
    EACH(t, n['t']) {
        Real *gradient = MATRIX(arrays[0]), *curvature = MATRIX(arrays[1]), *precision = MATRIX(arrays[2]);
        const Real weight = ((Real *)arrays[4])[t], keep = ((Real *)arrays[5])[t];
        EACH(i, m) u[i] = read_bins(arrays[3], i * n['t'] + t);
        EACH(i, m) EACH(j, i + 1) {
            const Complex outer = product(u[i], conjugate(u[j]));
            UNROLLED(part, 2) if (j < i || !part) {
                const int k = i * i + 2 * j + part;
                gradient[k] += weight * ((part ? outer.im : outer.re) - precision[k]);
                curvature[k] = keep * curvature[k] + weight * precision[k];
            }
        }
    }
}

LOOP(accumulate, "tpl *mb b", 2 * n['m']) {
    const int m = n['m'];
    Complex *x = (Complex *)work;
    EACH(t, n['t']) {
        Real *covariance = MATRIX(arrays[0]);
        const Real keep = ((Real *)arrays[2])[t];
        EACH(i, m) x[i] = read_bins(arrays[1], i * n['t'] + t);
        EACH(i, m) EACH(j, i + 1) {
            const Complex outer = product(x[i], conjugate(x[j]));
            const int k = i * i + 2 * j;
            covariance[k] = keep * covariance[k] + outer.re;
            if (j < i) covariance[k + 1] = keep * covariance[k + 1] + outer.im;
        }
    }
}

LOOP(update, "tpl tpl tpl m m 3", 4 * SQUARE_VECTORS) {
    const float *anchor = arrays[3], *loading = arrays[4], *settings = arrays[5];
    const float rate = settings[1], bound = settings[2];
    const int m = n['m'], half = (m + 1) / 2;
    const Real one = (Real){0} + 1, weights[] = {one, settings[0] * one};
    Block *left = (Block *)work, *right = left + half * half, *step = right + half * half;
    Real *inverse = (Real *)step;
    EACH(t, n['t']) {
        Real *covariance = MATRIX(arrays[0]), *gradient = MATRIX(arrays[1]), *curvature = MATRIX(arrays[2]);
        const Real *next[] = {curvature, gradient, t + 1 < n['t'] ? covariance + m * m : covariance};
        Ahead ahead = {next, 3, 0, m * m};
        mix((const Real *[]){covariance}, weights, 1, m, left);
        whiten(left, half, &ahead), write_inverse(left, m, inverse, &ahead);
        mix((const Real *[]){curvature, inverse}, weights, 2, m, left);
        EACH(i, m) ENTRY(left, i, i).re *= 1.0001f;
        whiten(left, half, &ahead), write_inverse(left, m, inverse, &ahead);
        unpack(inverse, m, left), unpack(gradient, m, right);
        EACH(i, half) EACH(j, half) step[i * half + j] = dot(left + i * half, right + j * half, half);

        Real size = {0};
        EACH(i, half) EACH(j, half) ENTRIES(a, b)
            size += product(step[i * half + j].at[a][b], step[j * half + i].at[b][a]).re;
        const Real scale = rate * inverse_root(at_least(size * (rate * rate / (bound * bound)), one));
        EACH(k, half * half) ENTRIES(a, b) step[k].at[a][b] = scaled(step[k].at[a][b], scale);
        EACH(i, m) step[i / 2 * (half + 1)].at[i % 2][i % 2].re += 1;

        unpack(covariance, m, right);
        EACH(i, half) {
            EACH(j, half) left[j] = dot(step + i * half, right + j * half, half);
            EACH(j, i + 1) {
                const Block entries = dot(left, step + j * half, half);
                write_block(covariance, m, i, j, &entries);
            }
        }
        Real mean = {0}, level = {0};
        EACH(i, m) mean += covariance[i * i + 2 * i] / (float)m;
        EACH(i, m) {
            covariance[i * i + 2 * i] += loading[i] * (covariance[i * i + 2 * i] + 0.01f * mean);
            level += anchor[i] * covariance[i * i + 2 * i];
        }
        const Real shrink = 1 / level;
        EACH(k, m * m) covariance[k] *= shrink, gradient[k] = (Real){0};
    }
}

static PyMethodDef methods[] = {METHOD(fit), METHOD(spread), METHOD(gather), METHOD(accumulate), METHOD(update), {0}};
static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_spatial", NULL, -1, methods};

PyMODINIT_FUNC PyInit__spatial(void) {
    PyObject *module = PyModule_Create(&definition);
    if (module && PyModule_AddIntMacro(module, LANES) < 0) Py_CLEAR(module);
    return module;
}
