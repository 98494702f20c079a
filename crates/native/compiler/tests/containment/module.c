/* A library with a thread-local variable. */
static __thread char text[64] = "intact";
int uses;

char *variable(void) { return uses++, text; }
