/* A server with a thread for each client, which the kernel allows only so many mappings. */
#include <pthread.h>
#include <stdio.h>
#include <sys/socket.h>
#include <unistd.h>

#include "probe.h"

void cordon_contain_enable(bool enabled);

static long count_lines(const char *path) {
    long count = 0;
    FILE *file = fopen(path, "r");
    for (int byte; (byte = getc(file)) != EOF;) count += byte == '\n';
    return count;
}

static pthread_barrier_t all_have_read;

static void *take_request(void *server) {
    char request[8];
    EXPECT(read(*(int *)server, request, 1) == 1);
    pthread_barrier_wait(&all_have_read);
    return pause(), NULL;
}

LATE_CASE(mappings_of_threads) {
    enum { THREADS = 100 };
    probe_arm();
    cordon_contain_enable(true);
    int listener, client = probe_connect(&listener), server = accept(listener, NULL, NULL);
    EXPECT(write(client, (char[THREADS]){0}, THREADS) == THREADS && !pthread_barrier_init(&all_have_read, NULL, THREADS + 1));
    const long before = count_lines("/proc/self/maps");
    for (int at = 0; at < THREADS; at++) EXPECT(!pthread_create(&(pthread_t){0}, NULL, take_request, &server));
    pthread_barrier_wait(&all_have_read);
    EXPECT(count_lines("/proc/self/maps") - before < 4L * THREADS);
}
