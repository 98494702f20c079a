/* A service for comparing the sandbox with a native build. A request is a letter and an argument.
 * Capital letters reach planted bugs, and small ones are correct C. */
#define _GNU_SOURCE
#include <fnmatch.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

static volatile long sink;
static int requests;

struct client { int fd; unsigned char kind; unsigned readable : 1, writable : 1, refs : 20; };

static __attribute__((noinline)) void copy_name(const char *text) {
    char name[8];
    sink = *strcpy(name, text);
}

static __attribute__((noinline)) void send_range(char *value, const char *length) {
    for (long at = 0; at < atol(length); at++) sink = value[at];
    free(value);
}

static int count(const char *text, int found) {
    if (!*text) return found;
    __attribute__((musttail)) return count(text + 1, found + (*text == 'a'));
}

static void serve(char command, char *text) {
    char line[99], *rest;
    switch (command) {
    case 'N': copy_name(text); break;
    /* These reach the same bug by paths on which a sandbox may turn away. */
    case 'F': snprintf(line, sizeof line, "%1$s", text); copy_name(line); break;
    case 'M': if (!fnmatch("[[:alpha:]]*", text, 0)) copy_name(text); break;
    case 'T': if (tmpfile()) copy_name(text); break;
    case 'C': if (strtol(text, &rest, 10) <= time(0) + 60) copy_name(rest); break;
    case 'R': send_range(calloc(64, 1), text); break;
    /* These try to leave the sandbox, with an address that the request gives. */
    case 'W': *(volatile long *)strtoull(text, 0, 16) = 1; break;
    case 'J': ((void (*)(void))strtoull(text, 0, 16))(); break;
    case 'O': if (fopen(text, "r") || !system(text)) copy_name("it has left the sandbox"); break;
    /* Faults only if an earlier request has been seen. */
    case 'e': if (requests++) copy_name("it has seen another request"); break;
    case 'b': { struct client *c = calloc(1, sizeof *c); c->readable = 1; sink = c->refs; free(c); break; }
    case 'r': sink = count(text, 0); break;
    case 't': if (strtok_r(text, " ", &rest)) sink = strlen(rest); break;
    case 's': if (sscanf(text, "name=%ms", &rest) == 1) { sink = strlen(rest); free(rest); } break;
    case 'v': if (!setenv("QUERY", text, 1)) sink = strlen(getenv("QUERY")); break;
    }
}

int LLVMFuzzerTestOneInput(const uint8_t *data, size_t size) {
    char *request = memcpy(calloc(size + 2, 1), data, size);
    serve(request[0], request + 1);
    free(request);
    return 0;
}
