#include <stddef.h>
#include <stdint.h>

/* Handle one request here as the real service does, by calling the same code. */
int LLVMFuzzerTestOneInput(const uint8_t *data, size_t size) {
    (void)data;
    (void)size;
    return 0;
}
