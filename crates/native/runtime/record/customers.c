/* Records the customers' files that a request opens, such as their scripts. `cordon run --customer-files` says which. */
#include <errno.h>
#include <limits.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include "recorder.h"

/* Any more would push the request itself out of the recording. */
enum { REQUEST_FILES_BYTES_MAX = 512 << 10 };

/* Each is a folder, a star, an ending and a colon. A server may clear its environment later. */
static char patterns[PATH_MAX];

__attribute__((constructor(101))) static void copy_patterns(void) {
    const char *given = secure_getenv("CORDON_CUSTOMER_FILES");
    if (given && strlen(given) < sizeof patterns) stpcpy(patterns, given);
}

/* The sandbox checks each path again, and more strictly. */
static bool is_customers(const char *path) {
    const size_t length = strlen(path);
    for (const char *folder = patterns, *star, *end; (star = strchr(folder, '*')) && (end = strchr(star, ':')); folder = end + 1) {
        const size_t before = star - folder, after = end - star - 1;
        if (length <= before + after || memcmp(path, folder, before) != 0 || memcmp(path + length - after, star + 1, after) != 0) continue;
        if (!strstr(path + before - 1, "/.") && !strchr(path, '\n')) return true;
    }
    return false;
}

/* The contents come through the program's own descriptor, so nothing is recorded that it could not read itself. */
static void record_file(int descriptor, const char *path, size_t bytes) {
    char *contents = cordon_map_unnoted(NULL, bytes + 1, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (contents == MAP_FAILED) return;
    if (pread(descriptor, contents, bytes, 0) == (ssize_t)bytes) {
        const struct iovec name[] = {{(char *)path, strlen(path)}, {"\n", 1}};
        cordon_record_aside(RECORD_FILE, cordon_serving.descriptor, name, strlen(path) + 1);
        if (bytes) cordon_record_aside(RECORD_CONTENTS, cordon_serving.descriptor, &(struct iovec){contents, bytes}, bytes);
    }
    munmap(contents, bytes + 1);
}

void cordon_note_file(int descriptor, const char *path) {
    static __thread uint64_t input_ns;
    static __thread size_t spent;
    if (!*patterns || !cordon_contain_enabled || !is_customers(path)) return;
    const struct descriptor *client = cordon_descriptor(cordon_serving.descriptor);
    if (!is_connection(client) || client->connection != cordon_serving.connection) return;
    if (input_ns != cordon_serving.recorded_ns) input_ns = cordon_serving.recorded_ns, spent = 0;
    const int saved_errno = errno;
    struct stat status;
    if (!fstat(descriptor, &status) && S_ISREG(status.st_mode) && spent + status.st_size <= REQUEST_FILES_BYTES_MAX) {
        spent += status.st_size + PATH_MAX;
        record_file(descriptor, path, status.st_size);
    }
    errno = saved_errno;
}
