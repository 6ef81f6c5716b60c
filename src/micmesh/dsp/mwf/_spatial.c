/* The kernels of spatial.py. They work on a tile at a time: as many neighbouring bins as a vector has lanes. */
#include "_parts.h"

#define MISSING 1e8f
enum { AT_ONCE = 4 }; /* parts that are read together: the processor follows only so many streams through memory */

INLINE void take_bands(Call *call, Band bands[2]) {
    EACH(k, 2) bands[k] = take_band(call);
    REQUIRE(!bands[0].first_bin && bands[0].tiles * LANES == bands[1].first_bin && bands[1].first_bin + N('b') == BINS);
    N('m') = 2 * (bands[0].half > bands[1].half ? bands[0].half : bands[1].half);
}

INLINE void add_parts(const Part *parts, int count, bool is_first, int half, Block *restrict lower) {
    Part its[AT_ONCE];
    UNROLLED(p, count) its[p] = parts[p];
    EACH(i, 2 * half) {
        Real gains[AT_ONCE], own = {0};
        UNROLLED(p, count) gains[p] = its[p].gains[i], own += gains[p] * gains[p];
        Complex *row = &ENTRY(lower, i, 0);
        EACH(j, i) {
            Complex *entry = row + ALONG_ROW(j), sum = is_first ? (Complex){0} : *entry;
            UNROLLED(p, count) sum = plus(sum, scaled(coherence_of(its[p].scm[j]), gains[p] * its[p].gains[j]));
            *entry = sum;
        }
        ENTRY(lower, i, i).re = (is_first ? all(0) : ENTRY(lower, i, i).re) + FULL_COHERENCE * own;
        UNROLLED(p, count) its[p].scm += i + 1;
    }
}

APART void mix(const Part *parts, int count, int half, Block *restrict lower) {
    const int first = (count - 1) % AT_ONCE + 1;
    UNROLLED(n, AT_ONCE) if (first == n + 1) add_parts(parts, n + 1, true, half, lower);
    for (int p = first; p < count; p += AT_ONCE) add_parts(parts + p, AT_ONCE, false, half, lower);
}

/* r^H Q r and r^H u, for the columns r of two parts. `white` is W x. */
APART void reach(const Block *whitener, const Block *rows, const Complex *white, int half, Real *reaches, Complex *beams,
                 Ahead *fetching) {
    Ahead ahead = *fetching;
    Real sums[2] = {0};
    Complex beam[2] = {0};
    EACH(i, half) {
        fetch(&ahead);
        const Block column = dot(whitener + LOWER(i, 0), rows, i + 1);
        ENTRIES(down, side) {
            sums[side] += power_of(column.at[down][side]);
            beam[side] = plus_product(beam[side], conjugate(column.at[down][side]), white[2 * i + down]);
        }
    }
    UNROLLED(side, 2) reaches[side] = sums[side], beams[side] = beam[side];
    *fetching = ahead;
}

INLINE void trace_parts(const Part *parts, int count, const Block *precision, const Complex *u, int half,
                        Real *restrict with_u, Real *restrict with_q, Ahead *ahead) {
    Part its[AT_ONCE];
    UNROLLED(p, count) its[p] = parts[p], with_u[p] = with_q[p] = all(0);
    EACH(i, 2 * half) {
        const Complex *row = &ENTRY(precision, i, 0);
        Real by_u[AT_ONCE], by_q[AT_ONCE];
        fetch(ahead);
        UNROLLED(p, count) {
            const Real gain = its[p].gains[i] * (FULL_COHERENCE / 2);
            by_u[p] = gain * power_of(u[i]), by_q[p] = gain * ENTRY(precision, i, i).re;
        }
        EACH(j, i) {
            const Complex outer = product(u[i], conjugate(u[j])), own = row[ALONG_ROW(j)];
            UNROLLED(p, count) {
                const Complex c = scaled(coherence_of(its[p].scm[j]), its[p].gains[j]);
                by_u[p] = by_u[p] + c.re * outer.re + c.im * outer.im, by_q[p] = by_q[p] + c.re * own.re + c.im * own.im;
            }
        }
        UNROLLED(p, count) with_u[p] += its[p].gains[i] * by_u[p], with_q[p] += its[p].gains[i] * by_q[p], its[p].scm += i + 1;
    }
}

/* Half of u^H R u and of the trace of Q R, for each part. */
APART void traces(const Part *parts, int count, const Block *precision, const Complex *u, int half, Real *with_u,
                  Real *with_q, Ahead ahead) {
    const int first = (count - 1) % AT_ONCE + 1;
    UNROLLED(n, AT_ONCE) if (first == n + 1) trace_parts(parts, n + 1, precision, u, half, with_u, with_q, &ahead);
    for (int p = first; p < count; p += AT_ONCE) trace_parts(parts + p, AT_ONCE, precision, u, half, with_u + p, with_q + p, &ahead);
}

INLINE void load_row(Part part, int r, int m, Block *rows, int side) {
    const Real gain = part.gains[r];
    EACH(j, r) rows[j >> 1].at[side][j & 1] = scaled(coherence_of(part.scm[LOWER(r, j)]), gain * part.gains[j]);
    rows[r >> 1].at[side][r & 1] = (Complex){FULL_COHERENCE * gain * gain};
    for (int j = r + 1; j < m; j++)
        rows[j >> 1].at[side][j & 1] = scaled(conjugate(coherence_of(part.scm[LOWER(j, r)])), gain * part.gains[j]);
}

INLINE Real by_group(const float *values, int b) {
    if (b >= LOW_BINS) return all(values[(LOW_BINS + (b - LOW_BINS) / WIDE) / GROUP]);
    return choose(LANE_NUMBERS < (float)GROUP, all(values[b / GROUP]), all(values[b / GROUP + 1]));
}

KERNEL(solve) {
    const Pair *frame = READ(Pair, "MB");
    const bool *present = READ(bool, "M");
    Band bands[2];
    take_bands(call, bands);
    const Index *sources = INDICES("c", N('S'));
    const float *power = READ(float, "3cB"), *mic_noise = READ(float, "MG");
    const Index *learners = INDICES("r", N('c'));
    const int is_last = N('r') > 0, count = N('c'), most = 2 * count + 1, mics = N('m');
    EACH(c, is_last ? count : 0) REQUIRE(power[(SHORT * count + c) * BINS] != 0);
    Pair *voices = RESULT(Pair, "cB");
    float *error = RESULT(float, "cB"), *observed = RESULT(float, "3cB"), *expected = RESULT(float, "3cB");
    Pair *whitened = RESULT(Pair, "cB");
    float *precision = RESULT(float, "cB");
    Pair *mic_whitened = RESULT(Pair, "MB");
    float *mic_precision = RESULT(float, "MB"), *mean_levels = RESULT(float, "cB");
    Pair *images[2];
    EACH(k, 2) {
        N('i') = k || !is_last ? N('r') : count, N('m') = bands[k].mic_count, N('b') = bands[k].tiles * LANES;
        images[k] = RESULT(Pair, "imb");
    }
    Block *matrix = SCRATCH(Block, LOWER(mics / 2, mics / 2)), *rows = matrix + LOWER(mics / 2, 0);
    Real *gains = SCRATCH(Real, most * (2 * mics + 3)), *levels = gains + most * mics, *reaches = levels + most * mics;
    Real *with_u = reaches + most, *with_q = with_u + most;
    Complex *x = SCRATCH(Complex, 3 * mics + most), *white = x + mics, *u = white + mics, *beams = u + mics;
    Part *parts = SCRATCH(Part, most);
    const void **coming = SCRATCH(const void *, most);
    int *owners = SCRATCH(int, most); /* each part's row. The LONG ones come first, and an unused SHORT stays away. */
    BEGIN;
    int used = 0;
    EACH(row, 2 * count) if (row < count || power[row * BINS]) owners[used++] = row % count;
    EACH(k, 2) {
        const Band band = bands[k];
        const int m = band.mic_count, half = band.half;
        EACH(mic, N('M')) {
            bool is_used = false;
            EACH(i, m) is_used |= band.mics[i] == mic;
            if (!is_used) for (int b = band.first_bin; b < band.first_bin + band.tiles * LANES; b += LANES)
                store_pairs(mic_whitened + mic * BINS + b, (Complex){all(1)}), AT(mic_precision, mic) = all(1);
        }
        EACH(t, band.tiles) {
            const int b = band.first_bin + t * LANES;
            EACH(p, used) {
                const int c = owners[p], part = p >= count;
                parts[p] = weigh(&band, sources[c], part, t, AT(power, part * count + c), gains + p * 2 * half);
                coming[p] = parts[p].scm + band.entries;
            }
            Ahead ahead = {coming, used, 0, t + 1 < band.tiles ? band.entries * sizeof(Bits) : 0};
            mix(parts, used, half, matrix);
            if (m % 2) ENTRY(matrix, m, m).re = all(1);
            EACH(i, m) {
                Real sum = present[band.mics[i]] ? by_group(mic_noise + band.mics[i] * GROUPS, b) : all(MISSING);
                EACH(c, count) {
                    levels[c * m + i] = amplitude_of(parts[c].scm, i) * amplitude_of(parts[c].scm, i);
                    sum += levels[c * m + i] * AT(power, DIFFUSE * count + c);
                }
                ENTRY(matrix, i, i).re = 1.0001f * ENTRY(matrix, i, i).re + sum;
            }
            load_mics(&band, frame, b, x);
            whiten(matrix, half, &ahead);
            EACH(i, half) {
                Block sums = {0};
                EACH(j, i + 1) ENTRIES(r, s) sums.at[r][s] = plus_product(sums.at[r][s], matrix[LOWER(i, j)].at[r][s], x[2 * j + s]);
                UNROLLED(r, 2) white[2 * i + r] = plus(sums.at[r][0], sums.at[r][1]);
            }
            EACH(j, half) {
                Block sums = {0};
                for (int i = j; i < half; i++) ENTRIES(r, s)
                    sums.at[r][s] = plus_product(sums.at[r][s], conjugate(matrix[LOWER(i, j)].at[r][s]), white[2 * i + r]);
                UNROLLED(s, 2) u[2 * j + s] = plus(sums.at[0][s], sums.at[1][s]);
            }
            for (int first = 0; first < used; first += 2) {
                UNROLLED(side, 2) {
                    const int p = lesser(first + side, used - 1);
                    load_row(parts[p], band.references[sources[owners[p]]], 2 * half, rows, side);
                }
                reach(matrix, rows, white, half, reaches + first, beams + first, &ahead);
            }
            square(matrix, half, &ahead);
            traces(parts, used, matrix, u, half, with_u, with_q, ahead);
            if (is_last) EACH(i, 2 * half) EACH(j, i + 1) band.precision[t * band.entries + LOWER(i, j)] = ENTRY(matrix, i, j);
            EACH(i, m) {
                store_pairs(mic_whitened + band.mics[i] * BINS + b, u[i]);
                x[i] = (Complex){power_of(u[i]), AT(mic_precision, band.mics[i]) = ENTRY(matrix, i, i).re};
            }
            EACH(row, k || !is_last ? N('r') : count) {
                const int c = k ? learners[row] : row;
                image_of((Part[]){parts[c], parts[count + c]}, AT(power, DIFFUSE * count + c), half, u, white);
                EACH(i, m) store_pairs(images[k] + ((row * m + i) * band.tiles + t) * LANES, white[i]);
            }
            const Real least = all(1e-9f);
            EACH(c, count) {
                const int r = band.references[sources[c]], row = DIFFUSE * count + c;
                const Real diffuse = AT(power, row), own = AT(precision, c) = x[r].im;
                Complex sums = {0};
                Real level = {0};
                EACH(i, m) sums = plus(sums, scaled(x[i], levels[c * m + i])), level += levels[c * m + i];
                AT(observed, row) = at_least(diffuse * sums.re, least), AT(expected, row) = at_least(diffuse * sums.im, least);
                AT(observed, count + c) = AT(expected, count + c) = least;
                AT(error, c) = at_least(diffuse - diffuse * diffuse * own, 1e-5f * diffuse);
                AT(mean_levels, c) = level * (1.f / m);
                store_pairs(whitened + c * BINS + b, u[r]);
                beams[c] = plus(beams[c], scaled(u[r], diffuse));
            }
            EACH(p, used) {
                const int c = owners[p], row = p < count ? c : count + c;
                AT(observed, row) = at_least(2 * with_u[p], least), AT(expected, row) = at_least(2 * with_q[p], least);
                AT(error, c) += at_least(AT(power, row) - reaches[p], 1e-5f * AT(power, row));
                if (p >= count) beams[c] = plus(beams[c], beams[p]);
            }
            EACH(c, count) store_pairs(voices + c * BINS + b, beams[c]);
        }
    }
}

KERNEL(refilter) {
    const Pair *frame = READ(Pair, "MB");
    Band bands[2];
    take_bands(call, bands);
    const Index *sources = INDICES("c", N('S'));
    const float *power = READ(float, "3cB");
    const int count = N('c');
    Pair *voices = RESULT(Pair, "cB"), *whitened = RESULT(Pair, "MB");
    Complex *x = SCRATCH(Complex, 2 * N('m')), *u = x + N('m');
    Real *gains = SCRATCH(Real, N('m'));
    Block *rows = SCRATCH(Block, N('m') / 2);
    BEGIN;
    memset(whitened, 0, sizeof(Pair) * N('M') * BINS);
    EACH(k, 2) EACH(t, bands[k].tiles) {
        const Band *band = bands + k;
        const int b = band->first_bin + t * LANES, half = band->half;
        const Complex *precision = band->precision + t * band->entries;
        EACH(c, count) EACH(part, 2) {
            const Bits *scm = scm_of(band, sources[c], part, t);
            const int r = band->references[sources[c]];
            EACH(j, 2 * half) __builtin_prefetch(scm + LOWER(j, j), 0, 2), __builtin_prefetch(scm + (j < r ? LOWER(r, j) : LOWER(j, r)), 0, 2);
        }
        load_mics(band, frame, b, x);
        EACH(i, 2 * half) u[i] = (Complex){0};
        ADD_HERMITIAN_PRODUCT(block_of(precision, i, j), half, x, u)
        EACH(i, band->mic_count) store_pairs(whitened + band->mics[i] * BINS + b, u[i]);
        EACH(c, count) {
            const int r = band->references[sources[c]];
            const Real own = amplitude_of(scm_of(band, sources[c], LONG, t), r);
            Complex voice = scaled(u[r], own * own * AT(power, DIFFUSE * count + c));
            EACH(part, 2) {
                load_row(weigh(band, sources[c], part, t, AT(power, part * count + c), gains), r, 2 * half, rows, 0);
                EACH(j, 2 * half) voice = plus(voice, product(rows[j >> 1].at[0][j & 1], u[j]));
            }
            store_pairs(voices + c * BINS + b, voice);
        }
    }
}

KERNEL(images) {
    const Pair *whitened = READ(Pair, "MB");
    const Band band = take_band(call);
    const Index *sources = INDICES("c", N('S'));
    const float *power = READ(float, "3cB");
    const int m = band.mic_count, bins = N('b');
    Pair *images = RESULT(Pair, "cmb");
    Complex *u = SCRATCH(Complex, 4 * band.half), *image = u + 2 * band.half;
    Real *gains = SCRATCH(Real, 4 * band.half);
    BEGIN;
    EACH(c, N('c')) EACH(t, band.tiles) {
        const int b = band.first_bin + t * LANES;
        load_mics(&band, whitened, b, u);
        Part parts[2];
        EACH(p, 2) parts[p] = weigh(&band, sources[c], p, t, AT(power, p * N('c') + c), gains + p * 2 * band.half);
        image_of(parts, AT(power, DIFFUSE * N('c') + c), band.half, u, image);
        EACH(i, m) store_pairs(images + (c * m + i) * bins + t * LANES, image[i]);
    }
}

KERNELS(METHOD(solve), METHOD(refilter), METHOD(images))
