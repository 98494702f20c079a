/* Complex numbers, by the textbook formulas. Unlike glibc's, these take no care over rounding, and
 * end the replay at an infinity. */
#include <cordon.h>
#include <math.h>

#define re(z) (__real__(z))
#define im(z) (__imag__(z))
#define make(Real, x, y) __builtin_complex(finite_part((Real)(x)), finite_part((Real)(y)))
#define finite_part(x) ({ \
    __auto_type part = x; \
    if (!isfinite(part)) cordon_diverge("a complex number that is not finite"); \
    part; \
})

/* The functions that the compiler calls for `*` and `/`. */
#define ARITHMETIC(Real, mode) \
    _Complex Real __mul##mode##3(Real a, Real b, Real c, Real d) { return make(Real, a * c - b * d, a * d + b * c); } \
    _Complex Real __div##mode##3(Real a, Real b, Real c, Real d) { \
        return make(Real, (a * c + b * d) / (c * c + d * d), (b * c - a * d) / (c * c + d * d)); \
    }
ARITHMETIC(float, sc)
ARITHMETIC(double, dc)
ARITHMETIC(long double, xc)

#define FUNCTIONS(Real, f) \
    Real creal##f(_Complex Real z) { return re(z); } \
    Real cimag##f(_Complex Real z) { return im(z); } \
    Real cabs##f(_Complex Real z) { return hypot(re(z), im(z)); } \
    Real carg##f(_Complex Real z) { return atan2(im(z), re(z)); } \
    _Complex Real conj##f(_Complex Real z) { return make(Real, re(z), -im(z)); } \
    _Complex Real cexp##f(_Complex Real z) { return make(Real, exp(re(z)) * cos(im(z)), exp(re(z)) * sin(im(z))); } \
    _Complex Real clog##f(_Complex Real z) { return make(Real, log(cabs##f(z)), carg##f(z)); } \
    _Complex Real cpow##f(_Complex Real z, _Complex Real power) { return z == 0 ? 0 : cexp##f(power * clog##f(z)); } \
    _Complex Real csin##f(_Complex Real z) { return make(Real, sin(re(z)) * cosh(im(z)), cos(re(z)) * sinh(im(z))); } \
    _Complex Real ccos##f(_Complex Real z) { return make(Real, cos(re(z)) * cosh(im(z)), -sin(re(z)) * sinh(im(z))); } \
    _Complex Real csqrt##f(_Complex Real z) { \
        return make(Real, sqrt((cabs##f(z) + re(z)) / 2), copysign(sqrt((cabs##f(z) - re(z)) / 2), im(z))); \
    }
FUNCTIONS(double, )
FUNCTIONS(float, f)
long double creall(_Complex long double z) { return re(z); }
long double cimagl(_Complex long double z) { return im(z); }
