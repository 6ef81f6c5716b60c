/* The kernels of features.py and net.py. Their arrays are so small that numpy's overhead was nearly all of their time. */
#include "../native/_kernel.h"

enum { ACTIVE, IS_ESTIMATED, HAS_REFERENCE, IS_JUDGED, ENERGY, USUAL_ENERGY, VOICE_ENERGY, IS_TRACKED, MISSING_CHANNELS,
       IS_ANOTHERS, IS_DEAD, SOUND_FIELDS };
enum { PERIODICITY, PITCH, FIRST_COLOUR, TIMBRE_FIELDS = 12 };
enum { IS_WAITING = 1, IS_HOLDER, MARKS = 4 };
enum { OUTLOOK_FIELDS = 13, MARGINS = 5, FIT_FIELDS = 8, PERSON_FIELDS = 8, TRACK_FIELDS = 7, PAIR_FIELDS = 8 };
enum { RIVALS = 5, SIGNS = 3, SIGN_RATES = 2, ACTIVITIES = 3, PAUSE_FRAMES = 12, LONG_FRAMES = 1000 };
enum { DESCRIBED = 73, OWN_FEATURES = 98, RIVAL_FEATURES = 92, CHANCES = 3, MOST_WIDTH = 256 };
enum { PANEL = 48 }; /* outputs whose sums stay in registers */
static const float UNJUDGED = 0.5f, ACTIVITY_RATES[] = {0.5f, 0.12f, 0.02f}, SIGN_RATE[] = {0.35f, 0.08f};

typedef struct { float weight, sums[TIMBRE_FIELDS]; } Voice;
typedef struct {
    float age, spoken, quiet, run, unjudged, active, energy, floor, peak;
    float signs[SIGN_RATES * SIGNS], activity[ACTIVITIES], risks[2];
    Voice voice;
} Place;
typedef struct { float age, spoken, quiet, settled, usual; Voice voice; } Person;
typedef struct { const float *sound, *outlook, *fit, *timbre; const bool *marks; } Heard; /* at one place */

static inline float within(float value, float least, float most) { return value < least ? least : value > most ? most : value; }
static inline float frames(float count) { return log1pf(within(count, 0, LONG_FRAMES)) / 2.5f; }
static inline float risk(const float *outlook, int option) { return within(outlook[option * MARGINS], -14, 8); }

static float *append(float *out, const float *values, int count) {
    memcpy(out, values, count * sizeof(float));
    return out + count;
}

static void add_timbre(Voice *voice, const float *timbre, float active, float keep) {
    const float weight = active * timbre[PERIODICITY] * timbre[PERIODICITY], kept = 1 - (1 - keep) * active;
    voice->weight = kept * voice->weight + weight;
    EACH(i, TIMBRE_FIELDS) voice->sums[i] = kept * voice->sums[i] + weight * timbre[i];
}

static float *compare_voices(float *out, const Voice *person, const Voice *turn) {
    float differences[TIMBRE_FIELDS], colour = 0;
    EACH(i, TIMBRE_FIELDS) differences[i] = person->sums[i] / (person->weight + 1e-3f) - turn->sums[i] / (turn->weight + 1e-3f);
    for (int i = FIRST_COLOUR; i < TIMBRE_FIELDS; i++) colour += differences[i] * differences[i];
    const float known = tanhf(2 * fminf(person->weight, turn->weight));
    *out++ = known;
    *out++ = known * (4 * fabsf(differences[PITCH]) - 1);
    *out++ = known * (sqrtf(colour / (TIMBRE_FIELDS - FIRST_COLOUR)) - 1);
    return out;
}

static float active_logit(const Place *place) { return logf((place->active + 1e-3f) / (1 + 1e-3f - place->active)); }

static void remember_place(Place *place, Heard heard, float energy) {
    const bool is_heard = heard.sound[ACTIVE] != UNJUDGED, is_judged = heard.sound[IS_JUDGED] > 0;
    const bool is_new = place->age == 0, has_paused = place->quiet > PAUSE_FRAMES;
    if (is_heard) place->active = heard.sound[ACTIVE];
    EACH(i, ACTIVITIES) place->activity[i] += ACTIVITY_RATES[i] * (place->active - place->activity[i]);
    place->energy = energy;
    place->floor = fminf(energy, place->floor + 0.02f);
    place->peak = fmaxf(energy, place->peak - 0.15f);
    if (is_judged) EACH(option, 2) place->risks[option] = risk(heard.outlook, option);
    const float match = (heard.fit[0] + heard.fit[1] + heard.fit[2] + heard.fit[3]) / 4;
    const float signs[SIGNS] = {asinhf(2 * match), active_logit(place) / 3, place->risks[1] / 3};
    if (is_heard) EACH(i, SIGN_RATES * SIGNS) place->signs[i] += SIGN_RATE[i / SIGNS] * (signs[i % SIGNS] - place->signs[i]);

    const bool speaks = place->active > 0.5f;
    place->age += 1;
    place->spoken += speaks;
    place->run = has_paused ? 0 : place->run + 1;
    place->quiet = speaks ? 0 : place->quiet + 1 + PAUSE_FRAMES * is_new;
    place->unjudged = is_judged ? 0 : place->unjudged + 1;
    if (has_paused) place->voice = (Voice){0};
    add_timbre(&place->voice, heard.timbre, place->active, 0.9f);
}

static float *describe_place(float *out, Place *place, Heard heard, float log_level) {
    static const int flags[] = {IS_ESTIMATED, HAS_REFERENCE, IS_JUDGED, IS_TRACKED, IS_ANOTHERS, IS_DEAD};
    const float energy = heard.sound[HAS_REFERENCE] > 0 ? heard.sound[ENERGY] : place->energy;
    if (place->energy == 0) place->energy = energy;
    if (place->floor == 0) place->floor = energy;
    if (place->peak == 0) place->peak = energy;
    const float rises[] = {energy - place->energy, energy - place->floor, energy - place->peak};
    const float before[] = {place->risks[0] / 4, place->risks[1] / 4, 2 * place->active};
    remember_place(place, heard, energy);

    *out++ = 2 * place->active;
    *out++ = active_logit(place) / 3;
    EACH(i, ACTIVITIES) *out++ = 2 * place->activity[i];
    *out++ = heard.sound[ACTIVE] != UNJUDGED;
    EACH(i, 6) *out++ = heard.sound[flags[i]];
    EACH(i, MARKS) *out++ = heard.marks[i];
    *out++ = log1pf(heard.sound[MISSING_CHANNELS]);
    *out++ = log_level / 3;
    *out++ = heard.sound[IS_JUDGED] > 0 ? within(heard.sound[VOICE_ENERGY] - energy, -12, 3) / 3 : 0;
    EACH(i, 3) *out++ = within(rises[i], -9, 9) / 2;
    EACH(i, OUTLOOK_FIELDS) *out++ = within(heard.outlook[i], -14, 8) / 4;
    out = append(out, before, 3);
    EACH(i, FIT_FIELDS) *out++ = i < 6 ? asinhf(heard.fit[i]) : frames(heard.fit[i]);
    out = append(out, place->signs, SIGN_RATES * SIGNS);
    *out++ = heard.timbre[PERIODICITY];
    const float counts[] = {place->age, place->spoken, place->quiet, place->run, place->unjudged};
    EACH(i, 5) *out++ = frames(counts[i]);
    return out;
}

static float *describe_person(float *out, Person *person, const float *timbre, float active) {
    person->age += 1;
    person->spoken += active > 0.5f;
    person->quiet = active > 0.5f ? 0 : person->quiet + 1;
    person->settled += 1;
    add_timbre(&person->voice, timbre, active, 0.998f);
    const float counts[] = {person->age, person->spoken, person->quiet, person->settled};
    EACH(i, 4) *out++ = frames(counts[i]);
    return out;
}

/* How much the rivals of the place in that row speak, and how far it leads them. */
static float *describe_room(float *out, const Place *places, const bool *marks, int count, int row) {
    float sum = 0, most = 0, most_amplified = 0, has_holder = 0, best[SIGN_RATES * SIGNS];
    EACH(i, SIGN_RATES * SIGNS) best[i] = -2;
    EACH(p, count) {
        if (p == row || marks[p * MARKS + IS_WAITING]) continue;
        sum += places[p].active;
        most = fmaxf(most, places[p].active);
        if (marks[p * MARKS + IS_HOLDER]) has_holder = 1, most_amplified = fmaxf(most_amplified, places[p].active);
        EACH(i, SIGN_RATES * SIGNS) best[i] = fmaxf(best[i], places[p].signs[i]);
    }
    out = append(out, (float[]){within(sum, 0, 4), most, most_amplified, has_holder}, 4);
    EACH(i, SIGN_RATES * SIGNS) *out++ = within(places[row].signs[i] - best[i], -4, 4);
    return out;
}

static float liveliness(const Place *place) { return place->active + (place->activity[0] + place->activity[1] + place->activity[2]); }

/* The liveliest first. Those that are equal keep their order. */
static void sort_places(int *order, const Place *places, int count) {
    EACH(p, count) {
        int at = p;
        for (; at > 0 && liveliness(places + order[at - 1]) < liveliness(places + p); at--) order[at] = order[at - 1];
        order[at] = p;
    }
}

KERNEL(describe) {
    N('s') = SOUND_FIELDS, N('o') = OUTLOOK_FIELDS, N('t') = TIMBRE_FIELDS, N('O') = OWN_FEATURES, N('R') = RIVAL_FEATURES;
    N('p') = sizeof(Place) / sizeof(float), N('q') = sizeof(Person) / sizeof(float);
    const float *sounds = READ(float, "Ps"), *outlooks = READ(float, "Po"), *fits = READ(float, "P8");
    const float *likeness = READ(float, "PP2"), *timbres = READ(float, "Pt");
    const Index *rows = INDICES("S", N('P')), *homes = INDICES("S", N('P'));
    const bool *marks = READ(bool, "P4");
    const float *guessed_persons = READ(float, "S8"), *guessed_places = READ(float, "P7"), *guessed_pairs = READ(float, "SP8");
    Place *places = (Place *)CHANGE(float, "Pp");
    Person *persons = (Person *)CHANGE(float, "Sq");
    float *own = RESULT(float, "SO"), *rivals = RESULT(float, "S5R"), *priors = RESULT(float, "S2"), *levels = RESULT(float, "S");
    const int count = N('P');
    float *described = SCRATCH(float, count * DESCRIBED), *log_levels = SCRATCH(float, count);
    int *order = SCRATCH(int, count);
    BEGIN;
    EACH(p, count) {
        const float *sound = sounds + p * SOUND_FIELDS, no_claims[PAIR_FIELDS] = {0}, *claims = no_claims;
        float usual = sound[USUAL_ENERGY];
        EACH(s, N('S')) if (rows[s] == p) {
            usual = persons[s].usual = usual == 0 ? persons[s].usual : usual;
            claims = guessed_pairs + (s * count + homes[s]) * PAIR_FIELDS;
        }
        log_levels[p] = within(sound[ENERGY] - usual, -12, 8) * sound[HAS_REFERENCE];
        const Heard heard = {sound, outlooks + p * OUTLOOK_FIELDS, fits + p * FIT_FIELDS, timbres + p * TIMBRE_FIELDS, marks + p * MARKS};
        float *out = describe_place(described + p * DESCRIBED, places + p, heard, log_levels[p]);
        append(append(out, guessed_places + p * TRACK_FIELDS, TRACK_FIELDS), claims, PAIR_FIELDS);
    }
    sort_places(order, places, count);
    memset(rivals, 0, sizeof(float) * N('S') * RIVALS * RIVAL_FEATURES);
    EACH(s, N('S')) {
        const int row = rows[s];
        float *out = append(own + s * OWN_FEATURES, described + row * DESCRIBED, DESCRIBED);
        out = describe_person(out, persons + s, timbres + row * TIMBRE_FIELDS, places[row].active);
        out = append(out, guessed_persons + s * PERSON_FIELDS, PERSON_FIELDS);
        out = compare_voices(out, &persons[s].voice, &places[row].voice);
        describe_room(out, places, marks, count, row);
        for (int at = 0, told = 0; at < count && told < RIVALS; at++) {
            const int p = order[at];
            if (p == row || marks[p * MARKS + IS_WAITING]) continue;
            out = rivals + (s * RIVALS + told++) * RIVAL_FEATURES;
            *out++ = 1;
            out = append(out, described + p * DESCRIBED, DESCRIBED);
            out = append(out, guessed_pairs + (s * count + p) * PAIR_FIELDS, PAIR_FIELDS);
            EACH(i, 2) *out++ = 2 * likeness[(row * count + p) * 2 + i];
            out = compare_voices(out, &persons[s].voice, &places[p].voice);
            *out++ = log_levels[p] / 3 - log_levels[row] / 3;
            EACH(i, SIGNS) *out++ = places[p].signs[i] - places[row].signs[i];
            *out = p == homes[s];
        }
        EACH(option, 2) priors[2 * s + option] = risk(outlooks + row * OUTLOOK_FIELDS, option);
        levels[s] = expf(log_levels[row]);
    }
}

typedef struct { const float *weights, *biases; int inputs, outputs; } Layer; /* of all the nets */

static Layer take_layer(Call *call, const char inputs, const char outputs) {
    const float *weights = READ(float, ((char[]){'n', inputs, outputs, 0})), *biases = READ(float, ((char[]){'n', '1', outputs, 0}));
    return (Layer){weights, biases, N(inputs), N(outputs)};
}

static void apply(Layer layer, int net, const float *restrict in, float *restrict out) {
    const float *restrict weights = layer.weights + net * layer.inputs * layer.outputs;
    append(out, layer.biases + net * layer.outputs, layer.outputs);
    int done = 0;
    for (; done + PANEL <= layer.outputs; done += PANEL) {
        Real sums[PANEL / LANES];
        UNROLLED(v, PANEL / LANES) sums[v] = load(out + done + v * LANES);
        EACH(i, layer.inputs) UNROLLED(v, PANEL / LANES) sums[v] += in[i] * load(weights + i * layer.outputs + done + v * LANES);
        UNROLLED(v, PANEL / LANES) store(out + done + v * LANES, sums[v]);
    }
    for (int o = done; o < layer.outputs; o++) {
        float sum = 0;
        EACH(i, layer.inputs) sum += in[i] * weights[i * layer.outputs + o];
        out[o] += sum;
    }
}

static void rectify(float *values, int count) { EACH(i, count) values[i] = values[i] > 0 ? values[i] : 0; }

static void add_odds(float *odds, Layer layer, int net, const float *in, const float *priors) {
    float logits[CHANCES];
    apply(layer, net, in, logits);
    EACH(c, CHANCES) odds[c] += expf(within(logits[c] + (priors && c < 2 ? priors[c] : 0), -30, 30));
}

KERNEL(foretell) {
    const Layer of_own = take_layer(call, 'O', 'w'), of_rival = take_layer(call, 'R', 'w');
    const int width = N('w');
    N('W') = 2 * width;
    const Layer tell = take_layer(call, 'W', 'w'), weigh_rival = take_layer(call, 'w', 'w'), weigh_own = take_layer(call, 'W', 'w');
    const Layer at_home = take_layer(call, 'w', '3'), at_rival = take_layer(call, 'w', '3'), at_none = take_layer(call, 'w', '3');
    const float *own = READ(float, "SO"), *rivals = READ(float, "S5R"), *priors = READ(float, "S2");
    REQUIRE(width <= MOST_WIDTH && N('R') > 0);
    float *chances = RESULT(float, "S3");
    BEGIN;
    memset(chances, 0, sizeof(float) * N('S') * CHANCES);
    EACH(net, N('n')) EACH(s, N('S')) {
        float whole[2 * MOST_WIDTH], each[RIVALS][MOST_WIDTH], told[MOST_WIDTH], weighed[MOST_WIDTH], odds[CHANCES] = {0};
        const float *its_rivals = rivals + s * RIVALS * N('R');
        apply(of_own, net, own + s * N('O'), whole);
        rectify(whole, width);
        memset(whole + width, 0, width * sizeof(float));
        EACH(r, RIVALS) if (its_rivals[r * N('R')]) {
            apply(of_rival, net, its_rivals + r * N('R'), each[r]);
            EACH(i, width) whole[width + i] = each[r][i] > whole[width + i] ? each[r][i] : whole[width + i];
        }
        apply(tell, net, whole, told);
        EACH(r, RIVALS) if (its_rivals[r * N('R')]) {
            EACH(i, width) each[r][i] += told[i];
            rectify(each[r], width);
            apply(weigh_rival, net, each[r], weighed);
            rectify(weighed, width);
            add_odds(odds, at_rival, net, weighed, NULL);
        }
        apply(weigh_own, net, whole, weighed);
        rectify(weighed, width);
        add_odds(odds, at_home, net, weighed, priors + 2 * s);
        add_odds(odds, at_none, net, weighed, NULL);
        EACH(c, CHANCES) chances[s * CHANCES + c] += odds[c] / (1 + odds[c]) / N('n');
    }
}

KERNELS(METHOD(describe), METHOD(foretell))
