// A correct program that catches a plug-in's exception.
#include <dlfcn.h>

#include <stdexcept>

#include "probe.h"

LATE_CASE(a_signature_comes_after_an_unload) {
    void *plugin = dlopen("./THROWS.so", RTLD_NOW);
    try {
        reinterpret_cast<void (*)()>(dlsym(plugin, "load_settings"))();
    } catch (const std::runtime_error &) {
    }
    dlclose(plugin);
    probe_arm();
}
