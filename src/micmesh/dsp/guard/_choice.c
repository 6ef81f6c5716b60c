/* The kernel of judge.py, which has choice.py in it. numpy took a hundred calls for these few numbers. */
#include "../native/_kernel.h"

enum { FILTERED, SILENCE, PASSTHROUGH, OPTIONS };
enum { MISS_IF_FILTERED, MISS_IF_SILENT, IN_TURN, CHANCES };
static const double FIRST_ERROR = 0.05, FIRST_FRAMES = 20, ERROR_KEEP = 0.998, LARGEST_ERROR = 3, BURDEN_KEEP = 0.995;

typedef struct { float error, frames, burden, is_plain; } Ledger;
typedef struct {
    float silent_risk, filtered_risk, known_risk, high_risk, sound, leak, end, waiting, cut, switching, unlikely_turn, caution;
} Prices;

static double usual_error(const Ledger *ledger) {
    return (ledger->error + FIRST_ERROR * FIRST_FRAMES) / (ledger->frames + FIRST_FRAMES);
}

static void set_costs_of_sound(double *costs, double turn, const double *errors, const Ledger *ledger, const Prices *prices) {
    EACH(option, OPTIONS) {
        const double in_turn = errors[option] / usual_error(ledger) + (option == SILENCE ? prices->cut : 0);
        const double at_rest = option == SILENCE ? 0 : prices->sound + prices->leak * sqrt(errors[option]);
        costs[option] = turn * in_turn + (1 - turn) * at_rest;
    }
    costs[PASSTHROUGH] += prices->switching * (ledger->is_plain ? 1 - 2 * turn : 1);
}

static void add_costs_of_risk(double *costs, const float *chances, bool is_judged, const Prices *prices) {
    const double caution = is_judged ? prices->caution : fmax(prices->caution, 1);
    EACH(option, IN_TURN) {
        const double risk = chances[option];
        double cost = prices->silent_risk * risk * sqrt(risk);
        if (option == FILTERED) cost += chances[IN_TURN] * (prices->filtered_risk * risk * risk - cost);
        costs[option] += risk * fmin(caution, 1) > prices->high_risk ? INFINITY : cost * caution;
    }
    if (!is_judged) costs[FILTERED] = INFINITY;
}

KERNEL(verdicts) {
    N('P') = sizeof(Prices) / sizeof(float);
    const float *all_chances = READ(float, "S3"), *log_errors = READ(float, "S3");
    const bool *is_judged = READ(bool, "S");
    const float *levels = READ(float, "S");
    const bool *is_waiting = READ(bool, "S");
    Ledger *ledgers = (Ledger *)CHANGE(float, "S4");
    const Prices *prices = (const Prices *)READ(float, "P");
    Index *options = RESULT(Index, "S");
    float *turns = RESULT(float, "S"), *silent_risks = RESULT(float, "S");
    bool *is_degraded = RESULT(bool, "S");
    float *usual_errors = RESULT(float, "S");
    bool *is_spent = RESULT(bool, "S");
    BEGIN;
    EACH(s, N('S')) {
        const float *chances = all_chances + s * CHANCES;
        const double turn = chances[IN_TURN], unjudged_shares[] = {0, turn / 2, 1 - turn / 2};
        Ledger *ledger = ledgers + s;
        double errors[OPTIONS], costs[OPTIONS];
        EACH(option, OPTIONS)
            errors[option] = levels[s] * (is_judged[s] ? expf(fminf(log_errors[s * OPTIONS + option], 0)) : unjudged_shares[option]);
        set_costs_of_sound(costs, turn, errors, ledger, prices);
        add_costs_of_risk(costs, chances, is_judged[s], prices);
        int cheapest = 0;
        EACH(option, OPTIONS) if (costs[option] < costs[cheapest]) cheapest = option;
        const bool is_risky = chances[MISS_IF_SILENT] * fminf(prices->caution, 1) > prices->known_risk;
        options[s] = is_risky && cheapest == SILENCE ? PASSTHROUGH : cheapest;

        if (is_judged[s]) {
            ledger->error += turn * (fmin(errors[FILTERED], LARGEST_ERROR) - (1 - ERROR_KEEP) * ledger->error);
            ledger->frames += turn * (1 - (1 - ERROR_KEEP) * ledger->frames);
        }
        ledger->burden = BURDEN_KEEP * ledger->burden + (is_waiting[s] ? (1 - turn) * prices->waiting * costs[cheapest] : 0);
        ledger->is_plain = options[s] == PASSTHROUGH;
        turns[s] = turn, silent_risks[s] = chances[MISS_IF_SILENT];
        is_degraded[s] = options[s] == PASSTHROUGH && turn < prices->unlikely_turn;
        usual_errors[s] = usual_error(ledger), is_spent[s] = ledger->burden > prices->end;
    }
}

KERNELS(METHOD(verdicts))
