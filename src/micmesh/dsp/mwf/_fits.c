/* The kernel of fits.py. */
#include "_frame.h"

enum { MATCH_BANDS = 4, BAND_BINS = 112, FIT_FIELDS = 8 };

KERNEL(fits) {
    const float *match = READ(float, "SB"), *clarity = READ(float, "S"), *chances = READ(float, "S2");
    const float *learned_frames = READ(float, "S"), *path_age = READ(float, "S");
    const float *by_covariance = READ(float, "SS"), *by_path = READ(float, "SS");
    const Index *sources = INDICES("c", N('S'));
    const int count = N('c'), unknown = N('S') - 1;
    float *fits = RESULT(float, "c8"), *likeness = RESULT(float, "cc2");
    BEGIN;
    memset(fits, 0, sizeof(float) * count * FIT_FIELDS), memset(likeness, 0, sizeof(float) * count * count * 2);
    EACH(c, count) if (sources[c] != unknown) {
        const int source = sources[c];
        float *fit = fits + c * FIT_FIELDS;
        EACH(band, MATCH_BANDS) {
            Real sum = {0};
            BY_VECTOR(b, BAND_BINS) sum += AT(match + band * BAND_BINS, source);
            *fit++ = total(sum) / BAND_BINS;
        }
        *fit++ = clarity[source], *fit++ = chances[2 * source], *fit++ = learned_frames[source], *fit = path_age[source];
        EACH(other, count) if (sources[other] != unknown) {
            float *pair = likeness + 2 * (c * count + other);
            pair[0] = by_covariance[source * N('S') + sources[other]], pair[1] = by_path[source * N('S') + sources[other]];
        }
    }
}

KERNELS(METHOD(fits))
