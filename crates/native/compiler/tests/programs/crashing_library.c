/* A library that is built without `cordon cc`, and crashes in each way that leaves other words on the stack. */
int without_frame(const volatile int *wild) { return *wild; }

int with_stale_word(const volatile int *wild, int (*other)(const volatile int *)) {
    volatile long unwritten[8];
    return *wild + other((const volatile int *)unwritten);
}
