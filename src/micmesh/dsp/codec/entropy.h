/* The entropy coder. codebook.py describes its model, and samples_reference.py is its reference. */
enum { BANDS = 32, WIDTH = BLOCK / BANDS, SIZES = 26, EDGES = 39642, PRECISION = 24, HINT_BITS = 8 };

/* Row 0 is for the changes of size from band to band, and row s for the levels in a band of size s. */
typedef struct {
    int32_t reach, most_energy, first_edge;
    int32_t hints[1 << HINT_BITS]; /* the symbol at each 256th of the whole probability */
} Row;
typedef struct { Row rows[SIZES]; uint32_t edges[EDGES]; } Book;

/* A coder of asymmetric numeral systems: 64 bits of state on top of a stack of words. */
typedef struct { uint64_t state; int height; uint32_t words[BANDS + BLOCK + 2]; } Stack;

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

PER_CPU int push_block(Stack *stack, const Book *book, const float *spectrum, float step) {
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

