/* Vectors as wide as the registers that the compiler was told of, and arithmetic on them. */
#pragma once
#include <math.h>
#include <stdint.h>
#include <string.h>

#if defined(__AVX512F__)
#define LANES 16
#define LANE_LIST(f) f(0), f(1), f(2), f(3), f(4), f(5), f(6), f(7), f(8), f(9), f(10), f(11), f(12), f(13), f(14), f(15)
#define X86(name) _mm512_##name
#elif defined(__AVX2__)
#define LANES 8
#define LANE_LIST(f) f(0), f(1), f(2), f(3), f(4), f(5), f(6), f(7)
#define X86(name) _mm256_##name
#else
#define LANES 4
#define LANE_LIST(f) f(0), f(1), f(2), f(3)
#if defined(__SSE2__)
#define X86(name) _mm_##name
#endif
#endif

#define EACH(i, n) for (int i = 0; i < (n); i++)
#define UNROLLED(i, n) _Pragma("GCC unroll 16") EACH(i, n) /* so that an array of sums lives in registers */
#define ROLLED(i, n) _Pragma("GCC unroll 1") EACH(i, n)
#define BY_VECTOR(i, n) _Pragma("GCC unroll 1") for (int i = 0; i < (n); i += LANES)
#define INLINE static inline __attribute__((always_inline))
#define APART static __attribute__((noinline, unused)) /* a loop that needs all the registers */

typedef float Real __attribute__((vector_size(4 * LANES), aligned(4)));
typedef int32_t Bits __attribute__((vector_size(4 * LANES), aligned(4)));
typedef uint32_t Unsigned __attribute__((vector_size(4 * LANES), aligned(4)));
typedef struct { Real re, im; } Complex;
typedef struct { float re, im; } Pair; /* numpy's complex64 */

INLINE int lesser(int a, int b) { return a < b ? a : b; }
INLINE Real all(float value) { return value - (Real){0}; }
INLINE Real load(const float *from) { return *(const Real *)from; }
INLINE void store(float *to, Real value) { *(Real *)to = value; }
INLINE Real to_real(Bits whole) { return __builtin_convertvector(whole, Real); }
INLINE Real choose(Bits mask, Real yes, Real no) { return (Real)((mask & (Bits)yes) | (~mask & (Bits)no)); }

/* As in numpy, a `value` that is NaN stays so. */
#if defined(X86)
#include <immintrin.h>
INLINE Real at_least(Real value, Real least) { return X86(max_ps)(least, value); }
INLINE Real at_most(Real value, Real most) { return X86(min_ps)(most, value); }
INLINE Real root(Real value) { return X86(sqrt_ps)(value); }
INLINE Bits rounded(Real value) { return (Bits)X86(cvtps_epi32)(value); }
#elif defined(__aarch64__)
#include <arm_neon.h>
INLINE Real at_least(Real value, Real least) { return vmaxq_f32(least, value); }
INLINE Real at_most(Real value, Real most) { return vminq_f32(most, value); }
INLINE Real root(Real value) { return vsqrtq_f32(value); }
INLINE Bits rounded(Real value) { return vcvtnq_s32_f32(value); }
#else
INLINE Real at_least(Real value, Real least) { return choose(least > value, least, value); }
INLINE Real at_most(Real value, Real most) { return choose(most < value, most, value); }
INLINE Real root(Real v) { return (Real){sqrtf(v[0]), sqrtf(v[1]), sqrtf(v[2]), sqrtf(v[3])}; }
INLINE Bits rounded(Real v) { return (Bits){lrintf(v[0]), lrintf(v[1]), lrintf(v[2]), lrintf(v[3])}; }
#endif

/* The first `count` lanes, of which there may be too many. The rest are loaded as zeros. */
#if LANES == 16
INLINE Real load_some(const float *from, int count) { return _mm512_maskz_loadu_ps((1 << lesser(count, 16)) - 1, from); }
INLINE void store_some(float *to, Real value, int count) { _mm512_mask_storeu_ps(to, (1 << lesser(count, 16)) - 1, value); }
#else
INLINE Real load_some(const float *from, int count) {
    if (count >= LANES) return load(from);
    Real value = {0};
    UNROLLED(l, LANES) if (l < count) value[l] = from[l];
    return value;
}
INLINE void store_some(float *to, Real value, int count) {
    if (count >= LANES) return store(to, value);
    UNROLLED(l, LANES) if (l < count) to[l] = value[l];
}
#endif

#ifdef __clang__
#define SHUFFLE(a, b, f) __builtin_shufflevector(a, b, LANE_LIST(f))
#else
#define SHUFFLE(a, b, f) __builtin_shuffle(a, b, (Bits){LANE_LIST(f)})
#endif
#define SAME_LANE(l) l
#define EVEN_LANE(l) 2 * l
#define ODD_LANE(l) 2 * l + 1
#define FIRST_WOVEN(l) l / 2 + l % 2 * LANES
#define SECOND_WOVEN(l) FIRST_WOVEN(l) + LANES / 2
#define LANE_NUMBERS ((Real){LANE_LIST(SAME_LANE)})

INLINE Real evens(Real a, Real b) { return SHUFFLE(a, b, EVEN_LANE); }
INLINE Real odds(Real a, Real b) { return SHUFFLE(a, b, ODD_LANE); }
INLINE Real pair_sums(Real a, Real b) { return evens(a, b) + odds(a, b); }
INLINE Real clip(Real value, float least, float most) { return at_most(at_least(value, all(least)), all(most)); }

INLINE float total(Real value) {
    for (int width = LANES; width > 1; width /= 2) value = pair_sums(value, value);
    return value[0];
}

INLINE float greatest(Real value) {
    for (int width = LANES; width > 1; width /= 2) value = at_least(evens(value, value), odds(value, value));
    return value[0];
}

/* Of a positive number, by the series of 2 artanh((x - 1) / (x + 1)) on its mantissa. */
INLINE Real logarithm(Real value) {
    const Bits exponent = ((Bits)value - (Bits)all(M_SQRT1_2)) >> 23;
    const Real mantissa = (Real)((Unsigned)value - ((Unsigned)exponent << 23)), s = (mantissa - 1) / (mantissa + 1), z = s * s;
    return to_real(exponent) * (float)M_LN2 + s * (2 + z * (2.f / 3 + z * (2.f / 5 + z * (2.f / 7))));
}

INLINE Real exponential(Real value) {
    value = clip(value, -80, 80);
    const Bits exponent = rounded(value * (float)M_LOG2E);
    const Real x = value - to_real(exponent) * (float)M_LN2;
    const Real series = 1 + x * (1 + x * (1.f / 2 + x * (1.f / 6 + x * (1.f / 24 + x * (1.f / 120 + x * (1.f / 720))))));
    return series * (Real)((Unsigned)(exponent + 127) << 23);
}

INLINE Real sigmoid(Real value) { return 1 / (1 + exponential(-value)); }

INLINE Real power_of(Complex a) { return a.re * a.re + a.im * a.im; }
INLINE Complex conjugate(Complex a) { return (Complex){a.re, -a.im}; }
INLINE Complex scaled(Complex a, Real by) { return (Complex){a.re * by, a.im * by}; }
INLINE Complex plus(Complex a, Complex b) { return (Complex){a.re + b.re, a.im + b.im}; }
INLINE Complex minus(Complex a, Complex b) { return (Complex){a.re - b.re, a.im - b.im}; }
INLINE Complex product(Complex a, Complex b) { return (Complex){a.re * b.re - a.im * b.im, a.re * b.im + a.im * b.re}; }

INLINE Complex plus_product(Complex sum, Complex a, Complex b) {
    return (Complex){sum.re + a.re * b.re - a.im * b.im, sum.im + a.re * b.im + a.im * b.re};
}

INLINE Complex load_pairs(const Pair *from) {
    const Real first = load((const float *)from), second = load((const float *)from + LANES);
    return (Complex){evens(first, second), odds(first, second)};
}

INLINE void store_pairs(Pair *to, Complex value) {
    store((float *)to, SHUFFLE(value.re, value.im, FIRST_WOVEN));
    store((float *)to + LANES, SHUFFLE(value.re, value.im, SECOND_WOVEN));
}
