/* The loops that visit every sample of every block: reading between samples, and entropy coding.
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

enum { RUN = 16, PARTS = RUN / LANES, PHASES = 32, TAPS = 41, TERMS = 4, SPAN = RUN + TAPS - 1 };
enum { BANDS = 32, WIDTH = 32, BLOCK = BANDS * WIDTH, SIZES = 26, PRECISION = 24, HINT_BITS = 8 };

typedef float Lanes __attribute__((vector_size(4 * LANES), aligned(4), may_alias));
typedef float Expansion[TAPS][TERMS];

/* Row 0 is for the changes of size from band to band, and row s for the levels in a band of size s. */
typedef struct {
    int32_t reach, most_energy, first_edge;
    int32_t hints[1 << HINT_BITS]; /* the symbol at each 256th of the whole probability */
} Row;
typedef struct { Row rows[SIZES]; uint32_t edges[]; } Book;

/* A coder of asymmetric numeral systems: 64 bits of state on top of a stack of words. */
typedef struct { uint64_t state; Py_ssize_t height; uint32_t words[BANDS + BLOCK + 2]; } Stack;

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

static inline void push(Stack *stack, const Book *book, int row, int value) {
    const uint32_t *edge = book->edges + book->rows[row].first_edge + book->rows[row].reach + value;
    const uint32_t share = edge[1] - edge[0];
    if (stack->state >> (64 - PRECISION) >= share) stack->words[stack->height++] = stack->state, stack->state >>= 32;
    stack->state = stack->state / share << PRECISION | (edge[0] + stack->state % share);
}

static inline int pop(Stack *stack, const Book *book, int row) {
    const uint32_t *edges = book->edges + book->rows[row].first_edge, point = stack->state % (1 << PRECISION);
    int symbol = book->rows[row].hints[point >> (PRECISION - HINT_BITS)];
    while (edges[symbol + 1] <= point) symbol++;
    stack->state = (stack->state >> PRECISION) * (edges[symbol + 1] - edges[symbol]) + point - edges[symbol];
    if (!(stack->state >> 32) && stack->height) stack->state = stack->state << 32 | stack->words[--stack->height];
    return symbol - book->rows[row].reach;
}

PER_CPU static int push_block(Stack *stack, const Book *book, const float *spectrum, float step) {
    float levels[BLOCK];
    int sizes[BANDS + 1] = {0};
    EACH(i, BLOCK) levels[i] = rintf(spectrum[i] / step);
    EACH(band, BANDS) {
        double energy = 0;
        EACH(i, WIDTH) energy += (double)levels[band * WIDTH + i] * levels[band * WIDTH + i];
        if (!(energy <= book->rows[SIZES - 1].most_energy)) return 0;
        while (energy > book->rows[sizes[band + 1]].most_energy) sizes[band + 1]++;
    }
    for (int i = BLOCK; i--;) if (sizes[i / WIDTH + 1]) push(stack, book, sizes[i / WIDTH + 1], (int)levels[i]);
    for (int band = BANDS; band--;) push(stack, book, 0, sizes[band + 1] - sizes[band]);
    for (; stack->state; stack->state >>= 32) stack->words[stack->height++] = stack->state;
    return 1;
}

static int pop_block(Stack *stack, const Book *book, float step, float *spectrum) {
    int sizes[BANDS], size = 0;
    while (!(stack->state >> 32) && stack->height) stack->state = stack->state << 32 | stack->words[--stack->height];
    EACH(band, BANDS) if ((sizes[band] = size += pop(stack, book, 0)) < 0 || size >= SIZES) return 0;
    EACH(i, BLOCK) spectrum[i] = sizes[i / WIDTH] ? step * pop(stack, book, sizes[i / WIDTH]) : 0;
    return !stack->state;
}

static PyObject *refuse(void) { return PyErr_Format(PyExc_ValueError, "the arguments do not fit each other"); }

static PyObject *interpolate(PyObject *module, PyObject *arguments) {
    Py_buffer expansions, samples, out;
    double start, step;
    if (!PyArg_ParseTuple(arguments, "y*y*ddw*", &expansions, &samples, &start, &step, &out)) return NULL;
    const int fits = expansions.len == sizeof(Expansion[PHASES + 1]) && fabs(start) + fabs(step) * out.len < 1e15;
    if (fits) read_runs(expansions.buf, samples.buf, samples.len / 4, start, step, out.buf, out.len / 4);
    PyBuffer_Release(&expansions), PyBuffer_Release(&samples), PyBuffer_Release(&out);
    return fits ? Py_NewRef(Py_None) : refuse();
}

static PyObject *pack(PyObject *module, PyObject *arguments) {
    Py_buffer book, spectrum;
    float step;
    if (!PyArg_ParseTuple(arguments, "y*y*f", &book, &spectrum, &step)) return NULL;
    Stack stack;
    stack.state = stack.height = 0;
    const int fits = (size_t)book.len > sizeof(Book) && spectrum.len == sizeof(float[BLOCK]);
    const int packed = fits && push_block(&stack, book.buf, spectrum.buf, step);
    PyBuffer_Release(&book), PyBuffer_Release(&spectrum);
    if (!fits) return refuse();
    return packed ? PyBytes_FromStringAndSize((char *)stack.words, 4 * stack.height) : Py_NewRef(Py_None);
}

static PyObject *unpack(PyObject *module, PyObject *arguments) {
    Py_buffer book, packed, spectrum;
    float step;
    if (!PyArg_ParseTuple(arguments, "y*y*fw*", &book, &packed, &step, &spectrum)) return NULL;
    Stack stack;
    stack.state = 0, stack.height = packed.len / 4;
    const int fits = (size_t)book.len > sizeof(Book) && spectrum.len == sizeof(float[BLOCK]);
    int sound = fits && packed.len % 4 == 0 && (size_t)packed.len <= sizeof stack.words;
    if (sound) memcpy(stack.words, packed.buf, packed.len), sound = pop_block(&stack, book.buf, step, spectrum.buf);
    PyBuffer_Release(&book), PyBuffer_Release(&packed), PyBuffer_Release(&spectrum);
    return fits ? PyBool_FromLong(sound) : refuse();
}

#define METHOD(name) {#name, name, METH_VARARGS, NULL}
static PyMethodDef methods[] = {METHOD(interpolate), METHOD(pack), METHOD(unpack), {0}};
static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_samples", NULL, 0, methods};

PyMODINIT_FUNC PyInit__samples(void) { return PyModuleDef_Init(&definition); }
