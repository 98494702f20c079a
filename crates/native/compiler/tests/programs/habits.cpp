// Like habits.c, for C++.
// NOLINTBEGIN
#include <cstdio>
#include <cstring>
#include <functional>
#include <map>
#include <memory>
#include <sstream>
#include <stdexcept>
#include <string>
#include <thread>
#include <vector>

#include "probe.h"

struct Handler {
    virtual ~Handler() = default;
    virtual long measure() { return 1; }
    virtual int compare(const char *other) { return *other; }
};

// Its string points into itself.
template <int Bytes> struct Message : Handler {
    std::string title = "short";
    char body[Bytes] = {'b'};
    long *ended;

    explicit Message(long *ended) : ended(ended) { opaque(this); }
    ~Message() override { *ended += number(title.size() + strlen(body)); }
    long measure() override { return title.size() + Bytes; }
    int compare(const char *other) override { return title.compare(other) < 0; }
};

APART static long handle(Handler &handler, long turn) {
    if (number(turn) % 4 == 3) throw std::runtime_error(std::to_string(handler.measure()));
    return handler.measure() + handler.compare("text");
}

// The objects of these scopes share a place.
APART static long serve(long turn, long *ended) {
    if (turn % 3 == 0) {
        Message<1000> message(ended);
        return handle(message, turn) + (turn < 20 ? serve(turn + 6, ended) : 0);
    }
    if (turn % 3 == 1) {
        Message<1100> message(ended);
        return handle(message, turn);
    }
    std::ostringstream text;
    text << turn << ' ' << *ended;
    Message<1200> message(ended);
    return handle(message, turn) + text.str().size();
}

static void serve_all() {
    long ended = 0;
    for (long turn = 0; turn < number(14); turn++) {
        try {
            printf("%ld\n", serve(turn, &ended));
        } catch (const std::exception &error) {
            printf("%s %ld\n", error.what(), ended);
        }
    }
}

CASE(exceptions_leave_shared_places) { serve_all(); }
CASE(a_thread_does_the_same) { std::thread(serve_all).join(); }

CASE(containers_hold_callbacks) {
    long ended = 0;
    std::map<std::string, std::function<long(long)>> routes;
    for (long turn = 0; turn < number(30); turn++) {
        auto message = std::make_shared<Message<24>>(&ended);
        std::vector<long> parts(turn, turn);
        routes[std::string(turn % 7 * 5, 'r')] = [message, parts](long given) { return given + handle(*message, 0) + parts.size(); };
        for (auto &[path, route] : routes) printf("%ld ", route(path.size()));
    }
    routes.clear();
    printf("%ld\n", ended);
}
// NOLINTEND
