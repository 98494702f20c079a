/* What the program looks for in vain, and a real machine may have: files, and variables of the environment. The
 * supervisor hears of each, and may ask for a replay in which they are there, to see whether a fault depends on them. */
#include "replay.h"

#include <dlfcn.h>
#include <sys/auxv.h>
#include <unistd.h>

enum { NAME_BYTES = 256 };
/* No machine has an endless row of files, so a program that looks for the end of one finds it after this many. */
enum { ROW_FILES_MAX = 2000 };

void note_missing(const char *name, enum interest interest) {
    tell_name(MESSAGE_MISSING, interest == IN_FOLDER ? IN_FILE : interest == IN_REMOVING_FOLDER ? IN_EXISTENCE : interest, 0, name);
}

long note_if_missing(const char *path, long result) {
    if (result == -ENOENT && !change_of(path)) note_missing(path, IN_EXISTENCE);
    return result;
}

static bool is_at_or_under(const char *name, const char *folder) {
    const size_t length = strlen(folder);
    return strncmp(name, folder, length) == 0 && (!name[length] || name[length] == '/');
}

/* The first rule that fits decides. `wildcard` is the rule that grants this kind of question for any name. */
static bool is_imagined(const char *name, const char *wildcard) {
    if (serves_requests || world->name_count) return false;
    for (const char *it = world->imagined; *it; it += strlen(it) + 1) {
        if ((*it == '-' && is_at_or_under(name, it + 1)) || (*it == '~' && strstr(name, it + 1))) return false;
        if (strncmp(it, name, NAME_BYTES) == 0 || strcmp(it, wildcard) == 0) return true;
    }
    return false;
}

bool finds(const char *thing) {
    if (!world || serves_requests) return false;
    note_missing(thing, IN_EXISTENCE);
    return is_imagined(thing, "?");
}

/* Asking for one path again and again makes no row. */
static bool ends_row(const char *path) {
    static unsigned files;
    static uint64_t seen[2 * ROW_FILES_MAX];
    uint64_t hash = 0;
    while (*path) hash = (hash ^ (uint8_t)*path++) * 1099511628211U;
    if (__atomic_exchange_n(&seen[hash % COUNT(seen)], hash, __ATOMIC_RELAXED) == hash) return false;
    return __atomic_add_fetch(&files, 1, __ATOMIC_RELAXED) % ROW_FILES_MAX == 0;
}

static void make_stand_in(const char *path, bool is_folder) {
    if (!change_of(path)) record_change(path, is_folder ? FOLDER : WRITTEN, is_folder ? -1 : store_file(-1), S_IRWXU);
    change_of(path)->is_imagined = true;
}

/* Each path gets a file of its own while there is room. All further ones share one. */
const char *imagine(const char *path, enum interest interest) {
    if (strcmp(path, "/proc/meminfo") == 0) return finds("memory") ? "/.cordon/meminfo" : path;
    find_customers_file(path);
    const struct change *change = change_of(path);
    if (change && change->is_imagined) note_missing(path, interest);
    if (change || !is_imagined(path, interest == IN_FILE || interest == IN_FOLDER ? "*" : "?")) return path;
    if (stat_path(path, &(struct stat){0}) != -ENOENT || (!is_imagined(path, "") && ends_row(path))) return path;
    note_missing(path, interest);
    const bool is_folder = interest == IN_FOLDER || (interest == IN_REMOVING_FOLDER && can_spare_file());
    if (!is_folder && !can_spare_file()) path = "/.cordon/stand-in";
    make_stand_in(path, is_folder);
    return path;
}

/* A program that tries name after name finds a free one after these. */
enum { TAKEN_NAMES_MAX = 32 };

void imagine_taken(const char *path, bool is_folder) {
    static unsigned taken;
    if (serves_requests || !world->dozing || change_of(path) || stat_path(path, &(struct stat){0}) != -ENOENT) return;
    note_missing(path, IN_NEW_NAME);
    if (!is_imagined(path, "+") || !can_spare_file() || __atomic_add_fetch(&taken, 1, __ATOMIC_RELAXED) > TAKEN_NAMES_MAX) return;
    make_stand_in(path, is_folder);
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
    note_missing(wild + 1, IN_EXISTENCE);
    if (is_imagined(wild, "")) return (char *)1;
    return is_imagined(wild + 1, "$") ? "1" : NULL;
}

EXPORTED char *getenv(const char *name) { return value_of(name, __builtin_return_address(0)); }

EXPORTED char *secure_getenv(const char *name) { return value_of(name, __builtin_return_address(0)); }
