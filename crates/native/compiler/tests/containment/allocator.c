/* A program's own `free`, in a file of its own, so that its callers' last call is a jump to a function that they cannot see. */
#include <stdlib.h>

void own_free(void *block) { free(block); }
