// A plug-in for plugins.c. Each macro adds one thing that ordinary plug-ins do.
#include <pthread.h>
#include <sys/socket.h>
#include <unistd.h>

#include <cstdlib>
#include <cstring>
#include <stdexcept>
#include <string>

extern "C" int answer(const char *request) {
    char *volatile copy = strdup(request);
    free(copy);
#ifdef THROWS
    try {
        return std::stoi(request);
    } catch (const std::invalid_argument &) {
    }
#endif
    return 7;
}

#ifdef MENTIONS_ABSENT
extern "C" int from_a_later_plugin(int);
extern "C" int unused_today(int number) { return from_a_later_plugin(number) + 1; }
#endif

#ifdef AWAITS_THREAD
static void *report(void *) { return connect(-1, nullptr, 0), nullptr; }

__attribute__((constructor)) static void start() {
    pthread_t thread;
    if (pthread_create(&thread, nullptr, report, nullptr) || pthread_join(thread, nullptr)) abort();
}
#endif

#ifdef THROWS
char cache[1 << 20];

extern "C" void load_settings() {
    char text[256];
    if (read(-1, text, sizeof text) < 0) throw std::runtime_error("no settings");
}
#endif
