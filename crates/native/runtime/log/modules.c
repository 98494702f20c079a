/* Which code logs its stores. */
#include "cordon_runtime.h"
#include "log.h"

enum { MODULES_MAX = 256 };

/* The two sections of a program or library that the pass fills. */
struct module {
    /* Functions that, while the program is armed, jump straight to a clone. */
    const char *entries_start;
    const char *entries_end;
    /* The clones, which log their stores and keep frame pointers. */
    const char *clones_start;
    const char *clones_end;
    const char *rare_clones_start;
    const char *rare_clones_end;
};

static struct module modules[MODULES_MAX];
static unsigned module_count;

/* Each module's constructor and destructor call these, under the loader's lock. */
void cordon_undo_add_module(const struct module *module) {
    unsigned index = 0;
    while (index < module_count && modules[index].clones_end) index++;
    if (index == MODULES_MAX) return;
    modules[index] = *module;
    if (index == module_count) __atomic_store_n(&module_count, index + 1, __ATOMIC_RELEASE);
}

void cordon_undo_remove_module(const struct module *module) {
    for (unsigned index = 0; index < module_count; index++)
        if (modules[index].clones_start == module->clones_start) modules[index] = (struct module){0};
}

bool cordon_is_clone(const char *code) {
    for (unsigned index = 0, count = __atomic_load_n(&module_count, __ATOMIC_ACQUIRE); index < count; index++) {
        if (code >= modules[index].clones_start && code < modules[index].clones_end) return true;
        if (code >= modules[index].rare_clones_start && code < modules[index].rare_clones_end) return true;
    }
    return false;
}

static bool is_entry(const char *code) {
    for (unsigned index = 0, count = __atomic_load_n(&module_count, __ATOMIC_ACQUIRE); index < count; index++)
        if (code >= modules[index].entries_start && code < modules[index].entries_end) return true;
    return false;
}

bool cordon_is_compiled(const char *code) { return is_entry(code) || cordon_is_clone(code); }

void cordon_undo_call(const void *callee) {
    if (!is_entry(callee)) cordon_undo_commit();
}

/* These surround a library's function that keeps state. The program may have one of its own by that name, which logs. */
void cordon_undo_pause_for(const void *callee) {
    if (!is_entry(callee)) cordon_undo_pause();
}

void cordon_undo_unpause_for(const void *callee) {
    if (!is_entry(callee)) cordon_undo_unpause();
}
