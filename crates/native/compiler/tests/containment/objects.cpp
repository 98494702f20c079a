// Scenes in which a request calls the C++ library before its fault.
#include <sys/mman.h>
#include <sys/wait.h>

#include <iostream>
#include <locale>
#include <sstream>

#include "scene.h"

// NOLINTBEGIN: a call that fails shows in the scene's result.
static std::string number;

static void format() {
    std::ostringstream text;
    text << 1234;
    number = text.str();
}

SCENE(a_locale_keeps_its_tables) {
    std::locale::global(std::locale("C.UTF-8"));
    attack(format), churn(), format();
    EXPECT(number == "1234");
}

SCENE(standard_error_keeps_its_buffer) {
    setlinebuf(stderr);
    attack([] { std::cerr << "a visit\n"; });
    rig_first_fault.site = 0;
    fill(stderr->_IO_buf_base, 1);
    EXPECT(!rig_first_fault.site);
}

SCENE(a_redirected_log_keeps_its_text) {
    static std::ostringstream visits;
    std::streambuf *own = std::clog.rdbuf(visits.rdbuf());
    attack([] { std::clog << "a visit, too long for a small string"; }), churn();
    std::clog.rdbuf(own);
    EXPECT(visits.str() == "a visit, too long for a small string");
}

SCENE(a_rewind_crosses_plain_streams) {
    std::cout << "the first line" << std::endl;
    undo([] { format(), std::cout << 1, std::cerr << 2, std::clog << 3; });
    EXPECT(number.empty());
}

// As a second allocator's does, this one gives a block away at once, in code that keeps no log.
__asm__(".globl _ZdaPv\n_ZdaPv: movb $0, (%rdi)\nret");
static char *volatile kept;

SCENE(no_pointer_comes_back_to_a_block_that_another_allocator_has_freed) {
    kept = strcpy((char *)mmap(nullptr, 8, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), "live");
    attack([] { operator delete[](kept), kept = nullptr; });
    EXPECT(!kept || *kept);
}

SCENE(a_refused_new_that_nobody_catches_is_reported_as_an_ended_worker) {
    int status = 0;
    if (!fork()) kept = new char, crash();
    EXPECT(wait(&status) > 0 && WIFEXITED(status) && WEXITSTATUS(status) == 86);
}

struct Reply {
    int own;
    ~Reply() { number += write(own, "no", 2) == 2 ? "sent" : "failed"; }
};

APART void deny(int own) {
    const Reply reply{own};
    throw 1;
}

APART void serve(int own) {
    struct Log {
        ~Log() { overrun(); }
    } log;
    char input[8];
    if (read(own, input, sizeof input) > 0) deny(own);
}

SCENE(no_rewind_goes_into_a_frame_that_an_exception_has_left) {
    try {
        serve(client("attack"));
    } catch (int) {
    }
    EXPECT(number == "sent");
}
// NOLINTEND
