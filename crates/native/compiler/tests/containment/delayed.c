/* Drops a client, and waits while another thread reads from a second. It then prints the transcript. */
#include <assert.h>
#include <netinet/in.h>
#include <poll.h>
#include <pthread.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "cordon_runtime.h"

void cordon_record_withdraw(int descriptor, uint64_t input_ns);

static char buffer[8], transcript[1 << 12];
static struct sockaddr_in address = {.sin_family = AF_INET};
static int listener, client;

static void *hear(void *text) {
    const int dialled = socket(AF_INET, SOCK_STREAM, 0);
    /* A bare call keeps this end out of the transcript. */
    assert(dialled >= 0 && !syscall(SYS_connect, dialled, &address, sizeof address) && write(dialled, text, 5) == 5);
    client = accept(listener, NULL, NULL);
    assert(client >= 0 && read(client, buffer, sizeof buffer) == 5);
    return NULL;
}

int main(void) {
    cordon_contain_enable(true);
    cordon_arm(NULL, 0, true);
    address.sin_addr.s_addr = htonl(INADDR_LOOPBACK);
    listener = socket(AF_INET, SOCK_STREAM, 0);
    assert(listener >= 0 && !bind(listener, (void *)&address, sizeof address) && !listen(listener, 1));
    assert(!getsockname(listener, (void *)&address, &(socklen_t){sizeof address}));
    hear("first");
    cordon_record_withdraw(client, 0);
    pthread_t other;
    assert(!pthread_create(&other, NULL, hear, "other") && !pthread_join(other, NULL));
    poll(NULL, 0, 2);
    return write(STDOUT_FILENO, transcript, cordon_record_copy(transcript, sizeof transcript)) <= 0;
}
