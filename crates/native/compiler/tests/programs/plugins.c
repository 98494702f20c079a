/* A correct program that loads builds of plugin.cpp. */
#include <dlfcn.h>
#include <unistd.h>

#include "probe.h"

static void ask(const char *file, int flags) {
    void *plugin = dlopen(file, flags);
    EXPECT(plugin && ((int (*)(const char *))dlsym(plugin, "answer"))("seven") == 7);
}

CASE(a_constructor_awaits_a_thread) { ask("./AWAITS_THREAD.so", RTLD_NOW); }

CASE(a_plugin_catches_its_own_exception) { ask("./THROWS.so", RTLD_NOW | RTLD_LOCAL); }

CASE(a_plugin_binds_deeply) { ask("./THROWS.so", RTLD_NOW | RTLD_DEEPBIND); }
CASE(a_plugin_mentions_an_absent_function) { ask("./MENTIONS_ABSENT.so", RTLD_LAZY); }

CASE(a_loaders_error_outlasts_other_calls) {
    EXPECT(!dlerror() && !dlopen("./absent.so", RTLD_NOW));
    close(dup(STDERR_FILENO));
    EXPECT(dlerror());
}
