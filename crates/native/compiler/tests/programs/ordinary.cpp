// Correct programs that the checks once mistook. This is linked with namesakes.cpp.
#include <netinet/in.h>
#include <pthread.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cstring>

#include "probe.h"

extern "C" int dprintf(const char *format, ...);

CASE(an_own_operator_delete) { delete static_cast<long *>(opaque(new long)); }

CASE(an_own_dprintf) { EXPECT(dprintf("GET %s %ld", "/my%20shoes", 11L) == 'G'); }

[[gnu::no_sanitize_address]] APART static char scan(const volatile char *from) { return from[number(33)]; }
__attribute__((no_address_safety_analysis)) APART static char peek(const volatile char *from) { return from[number(33)]; }

CASE(each_spelling_of_an_exemption) {
    char roots[32] = "";
    number(scan(roots) + peek(roots));
}

CASE(a_read_just_after_a_scope) {
    const char *reason = "";
    if (number(1)) {
        char text[128] = "left";
        reason = static_cast<char *>(opaque(text));
    }
    EXPECT(strlen(reason) == 4 && *reason == 'l');
}

CASE(a_recv_that_discards) {
    sockaddr_in address = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}, {}};
    auto *name = reinterpret_cast<sockaddr *>(&address);
    socklen_t length = sizeof address;
    const int listener = socket(AF_INET, SOCK_STREAM, 0), client = socket(AF_INET, SOCK_STREAM, 0);
    EXPECT(!bind(listener, name, length) && !listen(listener, 1) && !getsockname(listener, name, &length));
    static char body[200], dummy[1];
    EXPECT(!connect(client, name, length) && write(client, body, 200) == 200);
    const int server = accept(listener, nullptr, nullptr);
    EXPECT(recv(server, dummy, number(100), MSG_TRUNC | MSG_WAITALL) == 100);
    iovec part = {dummy, 100};
    msghdr message = {nullptr, 0, &part, 1, nullptr, 0, 0};
    EXPECT(recvmsg(server, &message, number(MSG_TRUNC | MSG_WAITALL)) == 100);
}

// Arguments that are passed by value cover the stack where abandoned frames were, and have no records of their own.
struct Timings {
    long steps[40];
};

APART static long total(Timings timings, long parts) {
    for (volatile long &step : static_cast<Timings *>(opaque(&timings))->steps) step = 1;
    return number(parts ? total(timings, parts - 1) : 0) + timings.steps[0];
}

struct Timer {
    ~Timer() { total({}, number(300)); }
};

APART static void abandon(void (*leave)()) {
    char word[40];
    opaque(word);
    leave();
    opaque(word);
}

CASE(a_destructor_runs_during_an_exception) {
    try {
        const Timer timer;
        abandon([] { throw 1; });
    } catch (int) {
    }
}

CASE(a_child_of_vfork_ends_in_a_function) {
    const Timer timer;
    if (!vfork()) abandon([] { _exit(0); });
    EXPECT(wait(nullptr) > 0);
}

// Even a plain build cannot cancel a thread through a static unwinder.
#ifndef STATIC_UNWINDER
CASE(a_destructor_runs_during_a_cancellation) {
    auto cancelled = [](void *) -> void * {
        const Timer timer;
        abandon([] { pthread_cancel(pthread_self()), pthread_testcancel(); });
        return nullptr;
    };
    pthread_t thread;
    EXPECT(!pthread_create(&thread, nullptr, cancelled, nullptr) && !pthread_join(thread, nullptr));
}
#endif
