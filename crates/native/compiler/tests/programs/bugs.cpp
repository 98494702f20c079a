// Planted bugs in C++. The comments are as in bugs.c.
// NOLINTBEGIN
#include <memory>
#include <stdexcept>
#include <string>
#include <vector>

#include "probe.h"

namespace text {
template <typename Element> APART void put(Element *elements, long at) { elements[at] = Element(1); }
} // namespace text

struct Session {
    virtual ~Session() = default;
    APART void touch() { uses++; }
    long uses = 0;
};

APART static void fail() {
    char scratch[64];
    opaque(scratch);
    throw std::runtime_error("failed");
}

/* Bounds text::put<int> . */
CASE(array_new) { text::put(static_cast<int *>(opaque(new int[number(5)])), 5); }

/* Bounds text::put<long> std::_Vector_base<long,std::allocator<long>>::_M_create_storage */
CASE(vector_elements) {
    std::vector<long> elements(number(5));
    text::put(static_cast<long *>(opaque(elements.data())), 5);
}

/* Freed Session::touch . */
CASE(use_after_delete) {
    auto *session = new Session;
    delete static_cast<Session *>(opaque(session));
    session->touch();
}

/* Bounds text::put<char> name */
CASE(stack_after_an_exception) {
    char name[10];
    try {
        fail();
    } catch (const std::exception &) {
        opaque(name);
    }
    text::put(static_cast<char *>(opaque(name)), 10);
}

/* Bounds text::put<char> name */
LATE_CASE(armed_inside_a_try) {
    char name[10];
    std::string kept(number(40), 'x');
    try {
        probe_arm();
        fail();
    } catch (const std::exception &) {
        EXPECT(kept.size() == 40);
    }
    text::put(static_cast<char *>(opaque(name)), 10);
}
// NOLINTEND
