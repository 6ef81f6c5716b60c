/* The kernel of risk_features.py. */
#include "_frame.h"

enum { FEATURES = 55, SEGMENTS = 6, SEGMENT = 256, LOW_FRAME = 256, LOW_TAIL = 128, TOP_BINS = 64, SNRS = 4, DESCRIBED = 7 };
#define TINY 1e-22f
#define FADING 0.005f

typedef struct { double loudness, spoken, lead, frames; } Tally;
typedef struct { float heard, top, high, rest, snrs[SNRS]; } Mic;
typedef float LowSound[LOW_FRAME + LOW_TAIL];

#define SUM(i, first, stop, value) ({ \
    Real sum_ = {0}; \
    for (int i = (first); i < (stop); i += LANES) sum_ += (value); \
    total(sum_); \
})

INLINE Real squared(Real value) { return value * value; }
APART float energy(const Pair *spectrum, int first) { return SUM(b, first, LOW_BINS, power_of(load_pairs(spectrum + b))); }
APART float log_of(float ratio) { return logs(all(ratio))[0]; }

INLINE int find(const Index *values, int count, int value) {
    while (count-- && values[count] != value) {}
    return count;
}

/* The frame that a window's `sound` completes. */
INLINE void overlap(const float *sound, float *tail, float *frame) {
    BY_VECTOR(t, LOW_FRAME) store(frame + t, load(sound + t) + (t < LOW_TAIL ? load(tail + t) : all(0)));
    BY_VECTOR(t, LOW_TAIL) store(tail + t, load(sound + LOW_FRAME + t));
}

KERNEL(risk_features) {
    const Observation seen = take_observation(call);
    const History past = take_history(call);
    const Band band = take_band(call);
    N('F') = FEATURES, N('T') = LOW_TAIL, N('U') = LOW_FRAME + LOW_TAIL, N('V') = SEGMENTS * SEGMENT;
    Tally *tallies = (Tally *)CHANGE(double, "S4");
    float *spectra = CHANGE(float, "SL"), *tails = CHANGE(float, "SmT");
    const Index *sources = INDICES("c", N('S'));
    const Pair *images = READ(Pair, "cmL"), *heard = READ(Pair, "mL");
    const Index *talkers = INDICES("r", band.noise);
    const LowSound *own_sounds = (const LowSound *)READ(float, "rmU"), *heard_sounds = (const LowSound *)READ(float, "mU");
    const float *likenesses[2];
    EACH(k, 2) likenesses[k] = READ(float, "SS");
    const Index *wanted = INDICES("w", band.noise);
    const float *sounds = READ(float, "2wV"), *activity = READ(float, "w2"), *errors = READ(float, "w");
    const int m = band.mic_count, all_sources = N('S'), count = N('c');
    REQUIRE(!band.first_bin && N('b') == LOW_BINS);
    float *features = RESULT(float, "wF"), *all_shares = RESULT(float, "wS"), *usuals = RESULT(float, "w"), *noises = RESULT(float, "wm");
    Mic *mics = SCRATCH(Mic, m);
    float *heard_frames = SCRATCH(float, m * LOW_FRAME), (*described)[DESCRIBED] = (void *)SCRATCH(float, all_sources * DESCRIBED);
    BEGIN;
    static const LowSound silence;
    float present = 0, weights[BINS];
    EACH(mic, N('M')) present += seen.present[mic];
    BY_VECTOR(b, BINS) AT(weights, 0) = AT(seen.level, 0) * judged_at(b);
    EACH(i, m) {
        float *frame = heard_frames + i * LOW_FRAME;
        overlap(heard_sounds[i], tails + (band.noise * m + i) * LOW_TAIL, frame);
        mics[i].heard = SUM(t, 0, LOW_FRAME, squared(load(frame + t))) + TINY;
        mics[i].top = energy(heard + i * LOW_BINS, LOW_BINS - TOP_BINS);
        mics[i].high = SUM(b, LOW_BINS, BINS, power_of(SPECTRUM(seen.frame, band.mics[i])) * AT(weights, 0));
        mics[i].high *= mics[i].heard / (energy(heard + i * LOW_BINS, 0) + TINY);
    }
    EACH(w, N('w')) {
        const int source = wanted[w], reference = band.references[source];
        const int c = find(sources, count, source), r = find(talkers, N('r'), source);
        float *feature = features + w * FEATURES, *spectrum = spectra + source * LOW_BINS, *shares = all_shares + w * all_sources;
        Tally *tally = tallies + source;
#define IMAGE(row, mic) ((row) < 0 ? (const Pair *)silence : images + ((row) * m + (mic)) * LOW_BINS)

        float voiced = TINY, whole = TINY, removed = TINY;
        EACH(k, SEGMENTS) {
            const float *voice = sounds + (w * SEGMENTS + k) * SEGMENT, *plain = voice + N('w') * SEGMENTS * SEGMENT;
            voiced += feature[k] = SUM(t, 0, SEGMENT, squared(load(voice + t)));
            whole += feature[SEGMENTS + k] = SUM(t, 0, SEGMENT, squared(load(plain + t)));
            removed += feature[2 * SEGMENTS + k] = SUM(t, 0, SEGMENT, squared(load(plain + t) - load(voice + t)));
        }
        EACH(k, 3 * SEGMENTS) feature[k] = log_of(feature[k] / whole);
        feature += 3 * SEGMENTS;
        const float speaking = sigmoid(all(activity[2 * w + 1]))[0];
        tally->loudness += speaking * (voiced - FADING * tally->loudness), tally->spoken += speaking * (1 - FADING * tally->spoken);
        const float usual = usuals[w] = (tally->loudness + 0.1 * whole) / (tally->spoken + 0.1);

        BY_VECTOR(b, LOW_BINS) AT(spectrum, 0) += speaking * (power_of(load_pairs(IMAGE(c, reference) + b)) - FADING * AT(spectrum, 0));
        const float over_spectrum = 1 / SUM(b, 0, LOW_BINS, AT(spectrum, 0));
        const Bits *scm = scm_of(&band, source, LONG, 0);
        EACH(i, m) {
            Mic *mic = mics + i;
            float frame[LOW_FRAME];
            overlap(r < 0 ? silence : own_sounds[r * m + i], tails + (source * m + i) * LOW_TAIL, frame);
            const float own = SUM(t, 0, LOW_FRAME, squared(load(frame + t))) + TINY;
            const float rest = mic->rest = SUM(t, 0, LOW_FRAME, squared(load(heard_frames + i * LOW_FRAME + t) - load(frame + t))) + TINY;
            const float top_share = energy(IMAGE(c, i), LOW_BINS - TOP_BINS) / (mic->top + TINY);
            const float high_own = mic->high * (top_share < 0.98f ? top_share : 0.98f);
            const float level = SUM(b, 0, LOW_BINS, squared(amplitude_of(scm + b / LANES * band.entries, i)) * AT(spectrum, 0)) * over_spectrum;
            const float snrs[] = {own / rest, (own + high_own) / (rest + mic->high - high_own), level / rest, level / (mic->heard + mic->high)};
            EACH(k, SNRS) mic->snrs[k] = (seen.present[band.mics[i]] ? snrs[k] : 0) + TINY;
        }
        const Mic own = mics[reference];
        float best_snr = 0, leads[SNRS] = {0}, seconds[SNRS] = {0}, squares[SNRS] = {0};
        EACH(i, m) {
            noises[w * m + i] = mics[i].snrs[1] > 2 * own.snrs[1] ? mics[i].rest / own.rest : 0;
            if (mics[i].snrs[0] > best_snr) best_snr = mics[i].snrs[0];
            EACH(k, SNRS) {
                const float lead = clip(all(mics[i].snrs[k] / own.snrs[k]), 0.05f, 300)[0];
                if (lead > leads[k]) seconds[k] = leads[k], leads[k] = lead;
                else if (lead > seconds[k]) seconds[k] = lead;
                squares[k] += lead * lead;
            }
        }
        tally->lead += speaking * 0.1 * (log(leads[0]) - tally->lead);
        const float ratios[] = {whole / usual, voiced / usual, errors[w] / removed, errors[w] / voiced, voiced / removed, own.snrs[0],
                                best_snr, best_snr / (own.snrs[0] + 1e-6f), present / 24, 1 + N('M') - present,
                                1 + fmin(++tally->frames, 200), 1 + fminf(past.learned_frames[source], 300)};
        const float ahead[] = {leads[0], leads[1], leads[2], leads[3], seconds[0], seconds[1], sqrtf(squares[0]), sqrtf(squares[1]), exp(tally->lead)};
        EACH(k, 12) *feature++ = log_of(ratios[k]);
        EACH(k, 2) *feature++ = activity[2 * w + k] / 8;
        EACH(k, 9) *feature++ = 3 * log_of(ahead[k]);

        const Pair *mine = IMAGE(c, reference);
        const float my_size = sqrtf(energy(mine, 0) + TINY);
        float all_removed = 0, by_talkers = 0, closest[4] = {0}, means[DESCRIBED] = {0};
        EACH(other, all_sources) {
            const int row = find(sources, count, other);
            const Pair *theirs = IMAGE(row, band.references[other]);
            const float size = energy(theirs, 0) + TINY, chance = past.chances[2 * other + 1];
            all_removed += shares[other] = (other != source) * energy(IMAGE(row, reference), 0) + TINY;
            float *its = described[other];
            EACH(k, 2) its[k] = 8 * likenesses[k][source * all_sources + other];
            its[2] = row < 0 || c < 0 ? 0 : SUM(b, 0, LOW_BINS, root(power_of(load_pairs(theirs + b))) * root(power_of(load_pairs(mine + b))));
            its[2] = 3 * its[2] / sqrtf(size) / my_size;
            its[3] = log_of(1 + fminf(past.learned_frames[other], 300)), its[4] = log_of(shares[other] / size), its[5] = chance, its[6] = 1;
            if (other != source && other != band.noise) EACH(k, 4) closest[k] = fmaxf(closest[k], its[k / 2] * (k % 2 ? chance : 1));
        }
        EACH(other, all_sources) {
            shares[other] /= all_removed;
            if (other != source) EACH(k, DESCRIBED) means[k] += described[other][k] * shares[other] * (other != band.noise);
            by_talkers += shares[other] * (other != source && other != band.noise);
        }
        Real unexplained = {0};
        BY_VECTOR(b, LOW_BINS) {
            Complex left = load_pairs(heard + reference * LOW_BINS + b);
            EACH(row, count) left = minus(left, load_pairs(IMAGE(row, reference) + b));
            unexplained += power_of(left);
        }
        EACH(k, DESCRIBED) *feature++ = means[k];
        EACH(k, 4) *feature++ = closest[k];
        *feature++ = log_of(total(unexplained) / all_removed), *feature++ = log_of(by_talkers + 1e-3f), *feature = log_of(all_sources);
    }
}

KERNELS(METHOD(risk_features))
