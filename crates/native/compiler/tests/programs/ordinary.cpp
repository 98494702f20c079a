// Correct programs that the checks once mistook. This is linked with namesakes.cpp.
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
    int listener = 0;
    static char body[200], dummy[1];
    EXPECT(write(probe_connect(&listener), body, 200) == 200);
    const int server = accept(listener, nullptr, nullptr);
    EXPECT(recv(server, dummy, number(100), MSG_TRUNC | MSG_WAITALL) == 100);
    iovec part = {dummy, 100};
    msghdr message = {nullptr, 0, &part, 1, nullptr, 0, 0};
    EXPECT(recvmsg(server, &message, number(MSG_TRUNC | MSG_WAITALL)) == 100);
}

// An unchecked array covers the stack where abandoned frames were, and checked code uses all of it.
struct Timer {
    ~Timer() {
        probe_cover([](volatile char *array, size_t bytes) {
            while (bytes--) array[bytes] = 1;
        });
    }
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

CASE(labels_have_addresses) {
    static const void *const labels[] = {&&first, &&second};
    static const int distances[] = {0, int(static_cast<char *>(&&second) - static_cast<char *>(&&first))};
    EXPECT(number(reinterpret_cast<long>(labels[number(1)])) > 4096);
    goto *(static_cast<const char *>(labels[number(0)]) + distances[number(1)]);
first:
    abort();
second:;
}

CASE(many_large_blocks_of_one_size) {
    for (int count = 0; count < 60; count++) EXPECT(opaque(malloc(1L << 30)));
}

template <typename Kind> APART static void fail() {
    if (number(1)) throw Kind();
}

LATE_CASE(a_signature_comes_inside_a_handler) {
    volatile long *caught = static_cast<long *>(opaque(calloc(1, sizeof(long))));
    try {
        fail<char>();
    } catch (char) {
    }
    try {
        fail<int>();
    } catch (int) {
        for (long turn = 0; probe_arm(), turn < number(2); turn++) {
            *caught = 1;
            try {
                fail<int>();
            } catch (int) {
                *caught = 2;
            }
            EXPECT(*caught == 2);
        }
    } catch (long) {
    }
}

CASE(a_read_after_a_scope_once_a_small_variable_has_started) {
    const char *reason = "";
    if (number(1)) {
        char notice[2000] = "the client has left";
        reason = static_cast<char *>(opaque(notice));
    } else {
        char warning[2000];
        opaque(warning);
    }
    char session[8];
    opaque(session);
    EXPECT(strlen(reason) == 19);
}
