/* A program's own function, with the name of one in the C library. */
int matches;

int fnmatch(const char *pattern, const char *name, int flags) { return matches += *pattern == *name && !flags; }

/* This and its partner in calls.c end by calling each other. */
__attribute__((const, weak)) int is_even(long number);
int is_odd(long number) { return number ? is_even(number - 1) : 0; }
