/* A thread lends a stack array to another, which gives it to the C library. Each case fills it, and then overruns it. */
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <string.h>
#include <sys/uio.h>
#include <unistd.h>

#include "probe.h"

enum { NAME_BYTES = 24, LONG_BYTES = 5000 };
static long bytes;

APART static void lend(void *use(void *), long used_bytes) {
    char name[NAME_BYTES] = "";
    pthread_t other;
    bytes = used_bytes;
    EXPECT(!pthread_create(&other, NULL, use, name) && !pthread_join(other, NULL));
}

static char *text(void) { return memset(calloc(bytes, 1), 'a', bytes - 1); }
static int zeros(void) { return open("/dev/zero", O_RDONLY); }

#define USE(kind, call)                                        \
    static void *by_##kind(void *name) {                       \
        call;                                                  \
        return NULL;                                           \
    }                                                          \
    CASE(kind##_rightly) { lend(by_##kind, NAME_BYTES); }      \
    CASE(kind##_just) { lend(by_##kind, NAME_BYTES + 1); }     \
    CASE(kind##_far) { lend(by_##kind, LONG_BYTES); }

USE(index, ((volatile char *)name)[bytes > NAME_BYTES ? NAME_BYTES : 0] = 0)
USE(memcpy, memcpy(name, text(), bytes))
USE(memset, memset(name, 0, bytes))
USE(strcpy, strcpy(name, text()))
USE(strcat, strcat(name, text()))
USE(sprintf, sprintf(name, "<%s", text() + 1))
USE(snprintf, snprintf(name, LONG_BYTES, "<%s", text() + 1))
USE(sscanf, (void)sscanf(text(), "%s", (char *)name))
USE(read, EXPECT(read(zeros(), name, bytes) == NAME_BYTES || bytes > NAME_BYTES))
USE(readv, number(readv(zeros(), &(struct iovec){name, bytes}, 1)))
USE(fgets, opaque(fgets(name, LONG_BYTES, fmemopen(text(), bytes - 1, "r"))))
USE(write, number(write(-1, name, bytes)))
