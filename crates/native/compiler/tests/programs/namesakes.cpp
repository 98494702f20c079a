// Functions of ordinary.cpp's own, which have names from the libraries.
#include <cstddef>

extern "C" {
void *malloc(std::size_t bytes);
void free(void *block);
int own_dprintf(const char *format, ...) __asm__("dprintf");
int own_dprintf(const char *format, ...) { return *format; }
}

constexpr int HeaderBytes = 16;

void *operator new(std::size_t bytes) {
    char *header = static_cast<char *>(malloc(HeaderBytes + bytes));
    return header + HeaderBytes;
}
void operator delete(void *given) noexcept { free(given ? static_cast<char *>(given) - HeaderBytes : nullptr); }
void operator delete(void *given, std::size_t) noexcept { operator delete(given); }
