// Correct C++. No case may fault, however the program is armed.
#include <map>
#include <memory>
#include <sstream>
#include <stdexcept>
#include <thread>
#include <vector>

#include "probe.h"

static int destroyed;

struct Counted {
    ~Counted() { destroyed++; }
};

APART static void descend(int depth) {
    char bytes[40];
    const Counted counted;
    opaque(bytes);
    if (!depth) throw std::runtime_error("bottom");
    descend(depth - 1);
}

APART static void use_stack() {
    char bytes[4096];
    for (auto *at = static_cast<volatile char *>(opaque(bytes)); at < bytes + sizeof bytes; at++) *at = 0;
}

LATE_CASE(exception_from_a_resumed_function) {
    try {
        const Counted counted;
        probe_arm();
        descend(*static_cast<int *>(opaque(&destroyed)) + 9);
    } catch (const std::runtime_error &) {
        use_stack();
    }
    EXPECT(destroyed == 11);
}

// The stream catches the exception inside libstdc++, where no check sees it arrive.
CASE(exception_caught_by_unchecked_code) {
    struct Failing : std::streambuf {
        int overflow(int) override { return descend(9), 0; }
    } failing;
    std::ostream stream(&failing);
    EXPECT(stream.put('x').bad());
    use_stack();
}

CASE(standard_library) {
    std::map<std::string, std::shared_ptr<std::vector<int>>> lists;
    std::thread([&] {
        for (int at = 0; at < 200; at++) lists[std::string(at, 'k')] = std::make_shared<std::vector<int>>(at, at);
    }).join();
    std::ostringstream text;
    for (const auto &[key, list] : lists) text << key.size() << ':' << list->size() << ' ';
    EXPECT(text.str().find("199:199") != std::string::npos);
}
