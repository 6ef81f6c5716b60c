/* The kernel of polyphase.py. */
#include "_kernel.h"

KERNEL(filtered) {
    const float *phases = READ(float, "ut"), *sound = READ(float, "rs");
    const int64_t down = INTEGER(1, INT_MAX), first = INTEGER(0, INT_MAX), count = N('o') = INTEGER(1, INT_MAX);
    const int64_t up = N('u'), taps = N('t'), length = N('s');
    REQUIRE(up > 0 && taps % LANES == 0 && (first + count - 1) * down / up + taps <= length);
    float *out = RESULT(float, "ro");
    BEGIN;
    const int64_t whole = down / up, rest = down % up;
    EACH(row, N('r')) {
        int64_t at = row * length + first * down / up, phase = first * down % up;
        EACH(i, count) {
            Real sum = {0};
            BY_VECTOR(tap, taps) sum += load(phases + phase * taps + tap) * load(sound + at + tap);
            *out++ = total(sum), at += whole, phase += rest;
            if (phase >= up) phase -= up, at++;
        }
    }
}

KERNELS(METHOD(filtered))
