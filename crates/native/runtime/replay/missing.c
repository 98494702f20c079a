/* What the program looks for in vain, and a real machine may have: files, and variables of the environment. The
 * supervisor hears of each, and may ask for a replay in which they are there, to see whether a fault depends on them. */
#include "replay.h"

#include <dlfcn.h>
#include <sys/auxv.h>
#include <unistd.h>

enum { NAME_BYTES = 256 };

void note_missing(const char *name, bool is_opened) {
    struct {
        struct message message;
        char name[NAME_BYTES];
    } note = {.message = {.kind = MESSAGE_MISSING, .number = is_opened}};
    const size_t length = strnlen(name, NAME_BYTES);
    memcpy(note.name, name, length);
    must(send_with(channel, &note, sizeof note.message + length, -1), "reach the supervisor");
}

long note_if_missing(const char *path, long result) {
    if (result == -ENOENT && !change_of(path)) note_missing(path, false);
    return result;
}

static bool is_imagined(const char *name) {
    if (serves_requests || world->name_count) return false;
    for (const char *it = world->imagined; *it; it += strlen(it) + 1)
        if (strncmp(it, name, NAME_BYTES) == 0) return true;
    return false;
}

void imagine(const char *path, enum interest interest) {
    if (!is_imagined(path)) return;
    note_missing(path, interest != IN_STATUS);
    const bool is_folder = interest == IN_FOLDER || (interest == IN_STATUS && is_imagined("/"));
    if (!change_of(path)) record_change(path, is_folder ? FOLDER : WRITTEN, is_folder ? -1 : store_file(-1), S_IRWXU);
}

static bool is_in_program(void *code) {
    struct dl_find_object program;
    return _dl_find_object((void *)getauxval(AT_ENTRY), &program) == 0 && code >= program.dlfo_map_start && code < program.dlfo_map_end;
}

/* Libraries ask for many variables that hardly any machine sets, so only the program's own questions count. */
static char *value_of(const char *name, void *caller) {
    const size_t length = strlen(name);
    for (char **it = environ; length && it && *it; it++)
        if (strncmp(*it, name, length) == 0 && (*it)[length] == '=') return *it + length + 1;
    if (!world || serves_requests || !is_in_program(caller)) return NULL;
    char wild[NAME_BYTES] = "!$";
    strncat(wild, name, sizeof wild - 3);
    if (is_imagined(wild)) return (char *)1;
    if (is_imagined(wild + 1)) return "1";
    note_missing(wild + 1, false);
    return NULL;
}

EXPORTED char *getenv(const char *name) { return value_of(name, __builtin_return_address(0)); }

EXPORTED char *secure_getenv(const char *name) { return value_of(name, __builtin_return_address(0)); }
