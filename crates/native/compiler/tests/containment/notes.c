/* A server that answers "show" with a freed block, after a write that cannot be undone. It takes datagrams if its
 * argument names a call to answer with. Otherwise another thread answers each connection. */
#include <pthread.h>
#include <string.h>

#include "saving.h"

static char *volatile note;

static size_t answer(const char *request, char *reply) {
    save();
    return (size_t)sprintf(reply, "%s\n", *request == 's' ? note : "ok"); // NOLINT: this is the planted bug.
}

static void serve_datagrams(bool uses_messages) {
    struct sockaddr_in address = {.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    socklen_t bytes = sizeof address;
    const int own = socket(AF_INET, SOCK_DGRAM, 0);
    if (own < 0 || bind(own, &address, bytes) || getsockname(own, &address, &bytes)) abort();
    dprintf(STDOUT_FILENO, "%d\n", ntohs(address.sin_port));
    for (char request[32], reply[32]; recvfrom(own, request, sizeof request, 0, &address, &bytes) > 0;) {
        struct iovec part = {reply, answer(request, reply)};
        const struct msghdr message = {.msg_name = &address, .msg_namelen = bytes, .msg_iov = &part, .msg_iovlen = 1};
        if ((uses_messages ? sendmsg(own, &message, 0) : sendto(own, reply, part.iov_len, 0, &address, bytes)) <= 0) abort();
    }
}

struct job {
    int client;
    char request[32], reply[32];
    size_t unsent;
};

static void do_silent_job_and_wait(char *reply) {
    static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
    static pthread_cond_t queued = PTHREAD_COND_INITIALIZER;
    answer("show", reply);
    pthread_mutex_lock(&mutex);
    while (!pthread_cond_timedwait(&queued, &mutex, &(struct timespec){0})) continue;
    pthread_mutex_unlock(&mutex);
}

static void *work(void *given) {
    struct job *job = given;
    if (strstr(job->request, "after a job")) do_silent_job_and_wait(job->reply);
    const size_t length = answer(job->request, job->reply);
    if (strstr(job->request, "hand back")) {
        job->unsent = length;
    } else if (strstr(job->request, "by stream")) {
        static FILE *stream;
        stream = fdopen(job->client, "w");
        if (stream && fputs(job->reply, stream) >= 0) (void)fflush(stream);
    } else {
        send(job->client, job->reply, length, MSG_NOSIGNAL);
    }
    return NULL;
}

int main(int count, char **arguments) {
    const int listener = start();
    free(note = strdup("secret"));
    if (count > 1) serve_datagrams(!strcmp(arguments[1], "sendmsg"));
    for (int client; (client = accept(listener, NULL, NULL)) >= 0; close(client)) {
        struct job job = {.client = client};
        pthread_t worker;
        if (read(client, job.request, sizeof job.request - 1) > 0 && !pthread_create(&worker, NULL, work, &job))
            pthread_join(worker, NULL);
        if (job.unsent) send(client, job.reply, job.unsent, MSG_NOSIGNAL);
    }
}
