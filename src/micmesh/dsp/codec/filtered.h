/* Filtered blocks. filtered.py describes them, and filtered_reference.py says the same in numpy. */
enum { FILTER_BANDS = 16, LOW_BANDS = 7, FILTERED_MARK = 255, WIDE = 255, FILTER_HEADER = 3 + FILTER_BANDS / 2 };
enum { MOST_NOTCHES = 15, FIRST_JUDGED_BIN = 10, JUDGED_BINS_END = 912 };
#define MATCHING_ERROR 0.035
#define MOST_ERROR 0.25
#define TARGET_SHARE 0.75

static const int edges[FILTER_BANDS + 1] = {0, 12, 32, 64, 96, 128, 160, 208, 256, 320, 384, 480, 576, 704, 832, 928, 1024};

INLINE double energy_between(const float *spectrum, int from, int to) {
    float sums[4] = {0};
    for (int i = from; i < to; i += 4) EACH(lane, 4) sums[lane] += spectrum[i + lane] * spectrum[i + lane];
    return (double)sums[0] + sums[1] + sums[2] + sums[3];
}

INLINE int notches_of(const uint8_t *header, int band) { return header[3 + band / 2] >> 4 * (band % 2) & 15; }

INLINE int sent_bands(const uint8_t *header) { return header[2] == WIDE ? FILTER_BANDS : LOW_BANDS; }

INLINE float band_step(const uint8_t *header, int band) { return steps[Py_MIN(header[1] + 2 * notches_of(header, band), STEPS - 1)]; }

/* Fills the bands that a narrow block leaves out. The noise depends on all of the block's bytes, and on nothing else. */
PER_CPU void fill_with_noise(const uint8_t *coded, long size, float *spectrum) {
    uint32_t seed = 0;
    EACH(i, size) seed = seed * 31 + coded[i];
    for (int band = sent_bands(coded); band < FILTER_BANDS; band++) {
        const float level = steps[Py_MAX(coded[2] - 2 * notches_of(coded, band), 0)];
        for (int i = edges[band]; i < edges[band + 1]; i++) {
            uint32_t mixed = (seed + i) * 0x9e3779b1u;
            mixed = (mixed ^ mixed >> 16) * 0x85ebca6bu;
            mixed = (mixed ^ mixed >> 13) * 0xc2b2ae35u;
            spectrum[i] = (float)(int32_t)mixed * (1.7320508f * 0x1p-31f) * level;
        }
    }
}

static int decode_filtered(const uint8_t *coded, long size, double *block) {
    float spectrum[BLOCK];
    if (size < FILTER_HEADER || coded[1] >= STEPS || (coded[2] >= STEPS && coded[2] != WIDE)) return 0;
    if (!unpack_words(coded + FILTER_HEADER, size - FILTER_HEADER, 1, spectrum)) return 0;
    EACH(band, sent_bands(coded)) {
        const float step = band_step(coded, band);
        for (int i = edges[band]; i < edges[band + 1]; i++) spectrum[i] *= step;
    }
    if (coded[2] != WIDE) fill_with_noise(coded, size, spectrum);
    idct(spectrum, block);
    return 1;
}

/* Writes the steps into the header, none above the index `coarsest`, and rounds by them. Returns the coarsest index used. */
PER_CPU int round_bands(const float *spectrum, const int *indices, int coarsest, uint8_t *header, float *levels, float *error) {
    int finest = coarsest, used = 0;
    EACH(band, sent_bands(header)) finest = Py_MIN(finest, indices[band]);
    header[1] = finest;
    EACH(band, sent_bands(header)) {
        const int notches = Py_MIN((Py_MIN(indices[band], coarsest) - finest) / 2, MOST_NOTCHES), shift = 4 * (band % 2);
        header[3 + band / 2] = (header[3 + band / 2] & ~(15 << shift)) | notches << shift;
        const float step = band_step(header, band);
        for (int i = edges[band]; i < edges[band + 1]; i++) {
            levels[i] = rintf(spectrum[i] / step);
            error[i] = i >= FIRST_JUDGED_BIN && i < JUDGED_BINS_END ? spectrum[i] - levels[i] * step : 0;
        }
        if (edges[band + 1] > FIRST_JUDGED_BIN && edges[band] < JUDGED_BINS_END) used = Py_MAX(used, finest + 2 * notches);
    }
    return used;
}

static void write_levels(const float *spectrum, uint8_t *header) {
    int indices[FILTER_BANDS], highest = 0;
    for (int band = LOW_BANDS; band < FILTER_BANDS; band++) {
        const double power = energy_between(spectrum, edges[band], edges[band + 1]) / (edges[band + 1] - edges[band]);
        indices[band] = index_below(sqrt(power) * 1.09); /* the nearest */
        highest = Py_MAX(highest, indices[band]);
    }
    header[2] = highest;
    for (int band = LOW_BANDS; band < FILTER_BANDS; band++)
        header[3 + band / 2] |= Py_MIN((highest - indices[band] + band % 2) / 2, MOST_NOTCHES) << 4 * (band % 2);
}

/* Whether the error is small in each half of the block, since each may go out in a different frame. */
PER_CPU int matches(const float *in_band, const float *error) {
    double sound[BLOCK], wrong[BLOCK];
    if (energy_between(error, 0, BLOCK) > MATCHING_ERROR * energy_between(in_band, 0, BLOCK)) return 0;
    idct(in_band, sound);
    idct(error, wrong);
    EACH(half, 2) if (energy(wrong + half * HALF, HALF) > MATCHING_ERROR * energy(sound + half * HALF, HALF)) return 0;
    return 1;
}

/* Returns the number of bytes, or -1 if the block is better sent plain. */
static int encode_filtered_spectrum(
    const float *spectrum, const uint8_t *filter, int is_narrow, int must_match, double finest_step, int target,
    uint8_t *coded, int *is_rough
) {
    float in_band[BLOCK], levels[BLOCK] = {0}, error[BLOCK] = {0};
    int indices[FILTER_BANDS];
    const int finest = index_below(finest_step);
    EACH(band, FILTER_BANDS) indices[band] = Py_MIN(Py_MAX(filter[band], finest), STEPS - 1);
    EACH(i, BLOCK) in_band[i] = spectrum[i] * passband[i];
    memset(coded, 0, FILTER_HEADER);
    coded[0] = FILTERED_MARK, coded[2] = WIDE;
    if (is_narrow) write_levels(spectrum, coded);
    const int sent_bins = edges[sent_bands(coded)];
    const double sent_energy = energy_between(in_band, 0, sent_bins);
    if (!(sent_energy > 0 && sent_energy < INFINITY)) return -1;
    int used, size;
    for (int shift = 0;;) {
        EACH(band, FILTER_BANDS) indices[band] = Py_MIN(indices[band] + shift, STEPS - 1);
        used = round_bands(spectrum, indices, STEPS - 1, coded, levels, error);
        size = pack_words(levels, 1, coded + FILTER_HEADER);
        const int excess = FILTER_HEADER + size - target;
        if (size >= 0 && excess <= 0) break;
        if (coded[1] == STEPS - 1) return -1;
        shift = size < 0 ? 1 : 1 + excess / MOST_BYTES_SAVED;
    }
    int is_refined = 0;
    while (!(must_match ? matches(in_band, error) : energy_between(error, 0, sent_bins) <= MOST_ERROR * sent_energy)) {
        if (used < 2) return -1;
        used = round_bands(spectrum, indices, used - 2, coded, levels, error), is_refined = 1;
    }
    /* Nobody should be given noise in a band's place as a microphone. */
    *is_rough = is_narrow || !(must_match || matches(in_band, error));
    if (is_refined) size = pack_words(levels, 1, coded + FILTER_HEADER);
    return size < 0 ? -1 : FILTER_HEADER + size;
}
