/* What the works of crossings.cpp share with the program in crossing.c, which undoes each. */
#include <pthread.h>
#include <setjmp.h>
#include <stdio.h>
#include <time.h>

/* A work writes only here. */
struct state {
    /* These end the same in every run of a work. */
    long sum;
    double real;
    char text[256];
    char *place;
    struct tm date;
    union {
        char bytes[256];
        int number;
        unsigned count;
        double fraction;
    } out;
    /* These need not. */
    union {
        char bytes[256];
        void *block;
        jmp_buf target;
    } varying;
};

struct surroundings {
    int own, watcher;
    void *session, *pattern, *match;
};

struct work {
    const char *name;
    void (*run)(void); /* NOLINT: C needs the `void`. */
};

#ifdef __cplusplus
extern "C" {
#endif
extern struct state state;
extern struct surroundings around;
extern const struct work works[];
#ifdef __cplusplus
}
#endif
