/* The kernel of timbre.py. It needs the autocorrelation at only a fifth of the lags, and has a lag in each lane. */
#include "../native/_kernel.h"

enum { PERIODICITY, PITCH, FIRST_COLOUR, TIMBRE_FIELDS = 12 };
enum { BLOCK = 1024, BINS = BLOCK / 2, RATE_HZ = 16000, SHORTEST_PERIOD = RATE_HZ / 400, LONGEST_PERIOD = RATE_HZ / 65 };
enum { PERIODS = LONGEST_PERIOD - SHORTEST_PERIOD, AT_ONCE = 4, PADDED_PERIODS = 256, MOST_BANDS = 32 };
static const float TINY = 1e-20f;
static float turn_re[PADDED_PERIODS], turn_im[PADDED_PERIODS]; /* of each period's phase, from one bin to the next */

/* Call it with the interpreter's lock. */
static void fill_tables(void) {
    if (!turn_re[0]) EACH(p, PADDED_PERIODS) {
        const double angle = 2 * M_PI * (SHORTEST_PERIOD + p) / BLOCK;
        turn_re[p] = cos(angle), turn_im[p] = sin(angle);
    }
}

/* Each period's sum of amplitudes times cosines, by Horner's rule. */
static void correlate(const float *amplitudes, int bins, float *correlations) {
    for (int p = 0; p < PERIODS; p += AT_ONCE * LANES) {
        Complex sums[AT_ONCE] = {0};
        for (int b = bins - 1; b >= 0; b--) UNROLLED(v, AT_ONCE) {
            const Complex turn = {load(turn_re + p + v * LANES), load(turn_im + p + v * LANES)};
            sums[v] = plus_product((Complex){all(amplitudes[b])}, sums[v], turn);
        }
        UNROLLED(v, AT_ONCE) store(correlations + p + v * LANES, sums[v].re);
    }
}

KERNEL(timbres) {
    N('B') = BINS, N('F') = TIMBRE_FIELDS, N('C') = TIMBRE_FIELDS - FIRST_COLOUR;
    const Pair *spectra = READ(Pair, "vB");
    const Index *harmonics = INDICES("2", BINS), *edges = INDICES("e", BINS);
    const float *cepstrum = READ(float, "Cb");
    const int bands = N('b');
    REQUIRE(bands <= MOST_BANDS && N('e') == bands + 1);
    float *fields = RESULT(float, "vF");
    fill_tables();
    BEGIN;
    EACH(voice, N('v')) {
        float powers[BINS], amplitudes[BINS], correlations[PADDED_PERIODS], logs[MOST_BANDS], whole = 0;
        float *out = fields + voice * TIMBRE_FIELDS;
        BY_VECTOR(b, BINS) store(powers + b, power_of(load_pairs(spectra + voice * BINS + b)));

        EACH(b, harmonics[1]) whole += amplitudes[b] = b < harmonics[0] ? 0 : sqrtf(powers[b]);
        correlate(amplitudes, harmonics[1], correlations);
        int best = 0;
        EACH(p, PERIODS) if (correlations[p] > correlations[best]) best = p;
        out[PERIODICITY] = correlations[best] / (whole + BINS * TINY);
        out[PITCH] = log2f(RATE_HZ / 160.f / (SHORTEST_PERIOD + best));

        EACH(band, bands) {
            float sum = 0;
            for (int b = edges[band]; b < edges[band + 1]; b++) sum += powers[b];
            logs[band] = logf(sum + TINY);
        }
        EACH(c, N('C')) {
            float colour = 0;
            EACH(band, bands) colour += cepstrum[c * bands + band] * logs[band];
            out[FIRST_COLOUR + c] = colour;
        }
    }
}

KERNELS(METHOD(timbres))
