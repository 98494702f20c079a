/* A program's own function, with the name of one in the C library. */
int matches;

int fnmatch(const char *pattern, const char *name, int flags) { return matches += *pattern == *name && !flags; }
