/* One tile of a stored SCM, times a power. spatial.py describes the storage. */
#pragma once
#include "_frame.h"

typedef struct { Bits *scm; Real *gains; } Part; /* an entry is its stored coherence times its two mics' gains */

INLINE float anchor(const Band *band, int source, int mic) {
    return source == band->noise ? 1.f / band->mic_count : mic == band->references[source];
}

INLINE Part weigh(const Band *band, int source, int part, int tile, Real power, Real *gains) {
    Bits *scm = scm_of(band, source, part, tile);
    const int m = 2 * band->half;
    if (part == SHORT) {
        Real mean = {0}, own = amplitude_of(scm, band->references[source]);
        EACH(i, m) mean += amplitude_of(scm, i) * amplitude_of(scm, i);
        mean *= 1.f / band->mic_count;
        power /= (source == band->noise ? 1 * mean : own * own) + 0.01f * mean + 1e-8f;
    }
    const Real scale = root(power * (1 / FULL_COHERENCE));
    EACH(i, m) gains[i] = scale * amplitude_of(scm, i);
    return (Part){scm, gains};
}

INLINE Block below_diagonal(Part part, int i, int j) {
    Block block;
    ENTRIES(a, b) block.at[a][b] =
        scaled(coherence_of(part.scm[LOWER(2 * i + a, 2 * j + b)]), part.gains[2 * i + a] * part.gains[2 * j + b]);
    return block;
}

INLINE Block on_diagonal(Part part, int i) {
    Block block = {0};
    UNROLLED(a, 2) block.at[a][a].re = FULL_COHERENCE * part.gains[2 * i + a] * part.gains[2 * i + a];
    block.at[1][0] = scaled(coherence_of(part.scm[LOWER(2 * i + 1, 2 * i)]), part.gains[2 * i] * part.gains[2 * i + 1]);
    block.at[0][1] = conjugate(block.at[1][0]);
    return block;
}

INLINE Block sum_of(const Part *parts, int count, int i, int j) {
    Block sum = {0};
    if (j < i) EACH(p, count) {
        const Block block = below_diagonal(parts[p], i, j);
        ENTRIES(a, b) sum.at[a][b] = plus(sum.at[a][b], block.at[a][b]);
    } else EACH(p, count) {
        const Block block = on_diagonal(parts[p], i);
        ENTRIES(a, b) sum.at[a][b] = plus(sum.at[a][b], block.at[a][b]);
    }
    return sum;
}

/* A source as each mic heard it: the sum of v R u over its two stored `parts` and the diffuse one. */
APART void image_of(const Part parts[2], Real diffuse, int half, const Complex *restrict u, Complex *restrict image) {
    const Part both[] = {parts[LONG], parts[SHORT]};
    EACH(i, 2 * half) image[i] = scaled(u[i], diffuse * amplitude_of(both[LONG].scm, i) * amplitude_of(both[LONG].scm, i));
    ADD_HERMITIAN_PRODUCT(sum_of(both, 2, i, j), half, u, image)
}

INLINE void load_mics(const Band *band, const Pair *spectra, int b, Complex *x) {
    x[2 * band->half - 1] = (Complex){0};
    EACH(i, band->mic_count) x[i] = SPECTRUM(spectra, band->mics[i]);
}
