/* Arithmetic on every person of every hypothesis. hypotheses_reference.py and evidence_reference.py say the same in
 * numpy, and document each function. The persons come as their bytes. */
#include "../tracking/_numbers.h"

enum { DIMENSIONS = 192, VACANT = -1, USUAL_PERSONS = 8, HANDOVER_SLOTS = 32 };
static const double SLOT_S = 0.064, AT_ONCE_S = 1, LEAST_MATCHED_S = 1.5, LEAST_COMPARED_S = 3, LESS_SURE = -3;

typedef struct __attribute__((packed)) {
    int64_t home;
    double first_slot, spoke_slot;
    float turns, voice[DIMENSIONS], seconds;
} Person;

typedef struct {
    double change, pause, jump, mover, mover_kin, mover_silence, returner, kin, unplaced, homeless, swap, back, left;
    double nobody, nobody_taken, unheard, speech, voiceless, length, at_once, sharer, deserted, leak, twin, alike, unlike;
} Odds;

/* Takes the persons, as `everyone`. */
#define TAKE_PERSONS \
    N('z') = sizeof(Person); \
    const void *everyone = READ(int8_t, "hpz"); \
    const int count = N('p'); \
    REQUIRE_SOME('p')

INLINE int are_persons(const Index *numbers, size_t size, int count) {
    for (size_t i = 0; i < size; i++) if (numbers[i] < VACANT || numbers[i] >= count) return 0;
    return 1;
}

INLINE int place_of(int64_t track, const Index *tracks, int count) {
    EACH(i, count) if (tracks[i] == track) return i;
    return -1;
}

INLINE double log_of_sum(double a, double b) { return a == b ? a + M_LN2 : fmax(a, b) + log1p(exp(-fabs(a - b))); }
INLINE double within(double value, double least, double most) { return fmin(fmax(value, least), most); }

/* `Voiceprint.log_likelihood_ratio`. */
INLINE double ratio(const Person *one, const Person *other, const double *weights) {
    if (smaller(one->seconds, other->seconds) <= 0.1f) return 0;
    float parts[3][16] = {0};
    double sums[3] = {0};
    for (int first = 0; first < DIMENSIONS; first += 16) _Pragma("GCC unroll 1") EACH(i, 16) {
        const float a = one->voice[first + i], b = other->voice[first + i];
        parts[0][i] += a * b, parts[1][i] += a * a, parts[2][i] += b * b;
    }
    EACH(k, 3) EACH(i, 16) sums[k] += parts[k][i];
    const double cosine = sums[0] / sqrt(sums[1] * sums[2] + 1e-12);
    const double noises[] = {1 / (one->seconds + 0.3), 1 / (other->seconds + 0.3)}, shortness = sqrt(noises[0] + noises[1]);
    return weights[0] * cosine + weights[1] + (weights[2] * cosine + weights[3]) * shortness + weights[4] * noises[0] * noises[1];
}

KERNEL(homes) {
    TAKE_PERSONS;
    const Index *tracks = READ(Index, "x"), *occupant = READ(Index, "hx");
    REQUIRE(are_persons(occupant, N('h') * N('x'), count));
    void *homes = RESULT(Index, "hp");
    BEGIN;
    const Person (*persons)[count] = everyone;
    Index (*found)[count] = memset(homes, 0, N('h') * sizeof *found);
    EACH(h, N('h')) for (int t = 0; t < N('x'); t++, occupant++)
        if (*occupant != VACANT && persons[h][*occupant].home == tracks[t]) found[h][*occupant] = tracks[t];
}

/* The numbers are the turn's track, its first and last slots, and the log odds of a change and of nobody. */
KERNEL(weigh) {
    TAKE_PERSONS;
    N('v') = DIMENSIONS + 1, N('o') = sizeof(Odds) / sizeof(double), N('w') = count + 2;
    const Index *seats = READ(Index, "hp"), *occupants = READ(Index, "h"), *kin_tracks = READ(Index, "x");
    const double *kins = READ(double, "x"), *sums = READ(double, "v"), *given_odds = READ(double, "o");
    const double *weights = READ(double, "5"), *numbers = READ(double, "5");
    REQUIRE(are_persons(occupants, N('h'), count));
    double *results = RESULT(double, "hw");
    BEGIN;
    const Person (*persons)[count] = everyone;
    const Index (*homes)[count] = (const void *)seats, track = within(numbers[0], 0, 0x1p62);
    const double change = numbers[3];
    const Odds odds = *(const Odds *)given_odds;
    Person turn = {.seconds = sums[DIMENSIONS]};
    EACH(i, DIMENSIONS) turn.voice[i] = sums[i];
    EACH(h, N('h')) {
        double *logits = results + h * (count + 2), ratios[count], leak = -INFINITY, likest = -INFINITY;
        int is_swapping[count], known = 0;
        const int is_taken = place_of(track, homes[h], count) >= 0, is_left = occupants[h] != VACANT && !is_taken;
        double nobody = numbers[4] + odds.nobody_taken * is_taken, stranger = change * is_taken + odds.left * is_left;
        double total = exp(nobody) + exp(stranger);
        EACH(p, count) known += persons[h][p].turns != 0;
        EACH(p, count) {
            const Person *person = persons[h] + p;
            const int at = place_of(homes[h][p], kin_tracks, N('x')), is_sitting = homes[h][p] == track;
            const int is_homeless = !homes[h][p], has_sat = p == occupants[h] || person->home == track;
            const double kin = at < 0 ? 0 : within(kins[at], -10, 6);
            const double silence_s = SLOT_S * (numbers[1] - fmin(person->spoke_slot, numbers[2]));
            is_swapping[p] = is_left && is_homeless && person->home == persons[h][occupants[h]].home;
            double logit = !is_taken ? odds.returner + (at < 0 ? odds.unplaced : odds.kin * kin)
                                     : change + odds.mover + odds.mover_kin * (at < 0 ? 0 : kin + 8) +
                                           odds.mover_silence * log(within(silence_s, 0.5, 20) / 20);
            logit += odds.homeless * is_homeless + odds.swap * is_swapping[p] + odds.back * has_sat;
            logit += odds.at_once * within(-silence_s - AT_ONCE_S, 0, 2) + odds.sharer * (person->home == track && is_homeless);
            logit -= log(fmax((double)known / USUAL_PERSONS, 1));
            logits[p] = !person->turns ? -INFINITY : is_sitting ? 0 : logit, total += exp(logits[p]);
            ratios[p] = ratio(person, &turn, weights), likest = fmax(likest, ratios[p]);
            if (!is_sitting && silence_s < -AT_ONCE_S / 2)
                leak = fmax(leak, ratios[p] + (is_taken ? odds.leak : odds.twin + odds.kin * fmin(kin, 0)));
        }
        total = log(total), nobody -= total, stranger -= total;
        if (turn.seconds) {
            EACH(p, count) logits[p] += log_of_sum(ratios[p], odds.unlike);
            nobody = log_of_sum(nobody, leak), stranger += log_of_sum(0, odds.alike + likest);
        }
        EACH(p, count) logits[p] += odds.deserted * (is_left - is_swapping[p]) - total;
        logits[count] = nobody + odds.deserted * is_left, logits[count + 1] = stranger + odds.deserted * is_left;
    }
}

KERNEL(reunions) {
    TAKE_PERSONS;
    const Index *seats = READ(Index, "hp"), *speakers = READ(Index, "h"), *rivals = READ(Index, "x"), *far_seats = READ(Index, "y");
    const double *weights = READ(double, "5");
    REQUIRE(are_persons(speakers, N('h'), count));
    void *results = RESULT(double, "hp");
    BEGIN;
    const Person (*persons)[count] = everyone;
    const Index (*homes)[count] = (const void *)seats;
    double (*ratios)[count] = results;
    EACH(h, N('h')) EACH(p, count) {
        ratios[h][p] = -INFINITY;
        if (speakers[h] == VACANT || speakers[h] == p) continue;
        const Person *person = persons[h] + p, *speaker = persons[h] + speakers[h];
        const float seconds = smaller(person->seconds, speaker->seconds);
        const int has_spoken_since = person->spoke_slot > speaker->first_slot + HANDOVER_SLOTS;
        if (seconds <= LEAST_MATCHED_S || (has_spoken_since && place_of(person->home, rivals, N('x')) >= 0)) continue;
        const int reasons = (seconds <= LEAST_COMPARED_S) + !!homes[h][p] + (place_of(homes[h][p], far_seats, N('y')) >= 0);
        ratios[h][p] = ratio(person, speaker, weights) + LESS_SURE * fmin(reasons, 2);
    }
}

KERNEL(first_alike) {
    TAKE_PERSONS;
    const Index *occupants = READ(Index, "hx"), *speakers = READ(Index, "hy");
    const void *table = READ(double, "hwp");
    const size_t tracks = N('x'), turns = N('y'), roles = tracks + turns + N('w');
    REQUIRE(are_persons(occupants, N('h') * tracks, count) && are_persons(speakers, N('h') * turns, count));
    Index *firsts = RESULT(Index, "h"), (*states)[2] = (void *)SCRATCH(Index, 2 * N('h') * roles);
    BEGIN;
    const Person (*persons)[count] = everyone;
    const double (*carried_s)[count] = table;
    Index first_roles[count + 1];
    EACH(h, N('h')) {
        Index (*state)[2] = states + h * roles;
        EACH(p, count + 1) first_roles[p] = -1;
        for (size_t role = 0; role < roles; role++) {
            int64_t owner = role < tracks ? *occupants++ : role < tracks + turns ? *speakers++ : VACANT;
            if (role >= tracks + turns) {
                double most_s = 0;
                EACH(p, count) if ((*carried_s)[p] > most_s) most_s = (*carried_s)[p], owner = p;
                carried_s++;
            }
            if (first_roles[owner + 1] < 0) first_roles[owner + 1] = role;
            state[role][0] = owner == VACANT ? 0 : persons[h][owner].home, state[role][1] = first_roles[owner + 1];
        }
        for (firsts[h] = 0; memcmp(states + firsts[h] * roles, state, roles * sizeof *state);) firsts[h]++;
    }
}

KERNELS(METHOD(homes), METHOD(weigh), METHOD(reunions), METHOD(first_alike))
