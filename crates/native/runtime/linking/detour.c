/* Takes the place of the stand-in for the function WRAPPED, if the program is linked with `--wrap` for that. Each such
 * function has at most six arguments, and all are integers or pointers. */
#include "cordon_undo.h"

#define PASTE(prefix, name) prefix##name
#define PREFIXED(prefix, name) PASTE(prefix, name)

long PREFIXED(__wrap_, WRAPPED)(long, long, long, long, long, long);

long PREFIXED(__wrap_cordon_logged_, WRAPPED)(long first, long second, long third, long fourth, long fifth, long sixth) {
    cordon_undo_call((const void *)PREFIXED(__wrap_, WRAPPED));
    return PREFIXED(__wrap_, WRAPPED)(first, second, third, fourth, fifth, sixth);
}
