/* Small Hermitian matrices, one in each lane. The algebra is done on blocks of 2 by 2 entries, whose sums stay in
 * registers and need half the loads. A matrix is held as its lower triangle of blocks, and inverted in place, so that
 * for 24 rows it stays in the first-level cache. */
#pragma once
#include "_kernel.h"

typedef struct { Complex at[2][2]; } Block;
enum { PLAIN, ADJOINT };

#define LOWER(i, j) ((i) * ((i) + 1) / 2 + (j))
#define ENTRIES(i, j) UNROLLED(i, 2) UNROLLED(j, 2)
#define ENTRY(blocks, i, j) (blocks)[LOWER((i) >> 1, (j) >> 1)].at[(i) & 1][(j) & 1]
#define ALONG_ROW(j) ((j) + ((j) & ~1)) /* from a row's first entry to its entry j */

/* Arrays that will be needed next. They are too many for the caches, so they are fetched during the arithmetic. */
typedef struct { const void **arrays; int count, next, stop; } Ahead; /* in bytes */

INLINE void fetch(Ahead *ahead) {
    if (ahead->next >= ahead->stop) return;
    EACH(a, ahead->count) __builtin_prefetch((const char *)ahead->arrays[a] + ahead->next, 0, 2);
    ahead->next += CACHE_LINE;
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

/* The inverse of the Cholesky factor of `whole` less `spent`. A pivot that rounding has eaten is held above zero. */
INLINE Block pivot(const Block *whole, const Block *spent) {
    const Real first = whole->at[0][0].re, second = whole->at[1][1].re;
    const Real top = 1 / root(at_least(first - spent->at[0][0].re, 1e-6f * first));
    const Complex below = scaled(minus(whole->at[1][0], spent->at[1][0]), top);
    const Real bottom = 1 / root(at_least(second - spent->at[1][1].re - power_of(below), 1e-6f * second));
    Block inverse = {0};
    inverse.at[0][0].re = top, inverse.at[1][0] = scaled(below, -top * bottom), inverse.at[1][1].re = bottom;
    return inverse;
}

/* Turns a matrix into its whitener: the lower triangular W for which W^H W is its inverse. */
APART void whiten(Block *lower, int half, Ahead *fetching) {
    Ahead ahead = *fetching;
    EACH(j, half) {
        Block *upper = lower + LOWER(j, 0);
        const Block spent = dot(upper, upper, j), inverse = pivot(upper + j, &spent);
        ENTRIES(a, b) upper[j].at[a][b] = inverse.at[a][b];
        for (int i = j + 1; i < half; i++) {
            fetch(&ahead);
            Block *row = lower + LOWER(i, 0), rest = dot(row, upper, j);
            ENTRIES(a, b) rest.at[a][b] = minus(row[j].at[a][b], rest.at[a][b]);
            UNROLLED(a, 2) {
                const Complex right = scaled(rest.at[a][1], inverse.at[1][1].re);
                row[j].at[a][0] = scaled(rest.at[a][0], inverse.at[0][0].re);
                row[j].at[a][1] = plus_product(right, rest.at[a][0], conjugate(inverse.at[1][0]));
            }
        }
    }
    EACH(i, half) EACH(j, i) {
        Block *row = lower + LOWER(i, 0), sum = {0};
        fetch(&ahead);
        for (int k = j; k < i; k++) add_product(&sum, row + k, PLAIN, lower + LOWER(k, j), PLAIN);
        UNROLLED(b, 2) {
            const Complex below = product(row[i].at[1][0], sum.at[0][b]);
            row[j].at[0][b] = scaled(sum.at[0][b], -row[i].at[0][0].re);
            row[j].at[1][b] = minus(scaled(sum.at[1][b], -row[i].at[1][1].re), below);
        }
    }
    *fetching = ahead;
}

/* From a whitener W to W^H W. */
APART void square(Block *lower, int half, Ahead *fetching) {
    Ahead ahead = *fetching;
    EACH(i, half) EACH(j, i + 1) {
        Block sum = {0};
        fetch(&ahead);
        for (int k = i; k < half; k++) add_product(&sum, lower + LOWER(k, i), ADJOINT, lower + LOWER(k, j), PLAIN);
        ENTRIES(a, b) lower[LOWER(i, j)].at[a][b] = sum.at[a][b];
    }
    *fetching = ahead;
}

/* Adds to `out` what the Hermitian matrix with the blocks BLOCK, at i and j, makes of `x`. */
#define ADD_HERMITIAN_PRODUCT(BLOCK, half, x, out) \
    EACH(i, half) { \
        Complex sum[2] = {out[2 * i], out[2 * i + 1]}; \
        EACH(j, i + 1) { \
            const Block block = BLOCK; \
            UNROLLED(a, 2) sum[a] = plus(sum[a], plus_product(product(block.at[a][0], x[2 * j]), block.at[a][1], x[2 * j + 1])); \
            if (j < i) UNROLLED(b, 2) out[2 * j + b] = plus_product( \
                plus_product(out[2 * j + b], conjugate(block.at[0][b]), x[2 * i]), conjugate(block.at[1][b]), x[2 * i + 1]); \
        } \
        out[2 * i] = sum[0], out[2 * i + 1] = sum[1]; \
    }

/* Of a lower triangle that is stored entry by entry. */
INLINE Block block_of(const Complex *packed, int i, int j) {
    Block block;
    ENTRIES(a, b) block.at[a][b] = packed[LOWER(2 * i + a, 2 * j + b)];
    if (i == j) block.at[0][1] = conjugate(block.at[1][0]);
    return block;
}

INLINE void put_with_mirror(Block *whole, int half, int i, int j, Block block) {
    ENTRIES(a, b) whole[j * half + i].at[b][a] = conjugate(block.at[a][b]);
    ENTRIES(a, b) whole[i * half + j].at[a][b] = block.at[a][b];
}

/* Each of `count` rows of blocks, `length` long, gives one block: `left` times its adjoint. */
APART void multiply_row(const Block *left, const Block *rows, int count, int length, Block *restrict out, Ahead *fetching) {
    Ahead ahead = *fetching;
    EACH(j, count) {
        fetch(&ahead);
        const Block sum = dot(left, rows + j * length, length);
        ENTRIES(a, b) out[j].at[a][b] = sum.at[a][b];
    }
    *fetching = ahead;
}
