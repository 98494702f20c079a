/* `cordon c++` puts this ahead of libstdc++'s own file. The members of std::string are then compiled with the
 * program, and so with checks, instead of being called in the library. */
#include_next <bits/c++config.h>
#undef _GLIBCXX_EXTERN_TEMPLATE
#define _GLIBCXX_EXTERN_TEMPLATE -1
