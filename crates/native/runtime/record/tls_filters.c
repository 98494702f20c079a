/* OpenSSL's filter for a chain of BIOs decrypts by an inner call that no wrapper sees, so a callback watches it.
 *
 * The linker sends only the program's own calls here. Exported wrappers would also get those of a plug-in that has an
 * OpenSSL of its own. */
#include <dlfcn.h>

#include "../base/next.h"
#include "recorder.h"

/* These are OpenSSL's values. */
enum { FILTER_TYPE = 0x207, SET_SESSION = 109, GET_SESSION = 110, READS = 0x02, HAS_READ = 0x82 };

typedef long callback(void *, int, char *, size_t, int, long, int, const size_t *);
void *BIO_find_type(void *chain, int type);
void *BIO_get_callback(const void *filter);
void *BIO_get_callback_ex(const void *filter);
void BIO_set_callback_ex(void *filter, callback *watcher);

__attribute__((weak, visibility("default"))) void *real_push(void *chain, void *source) __asm__("__real_BIO_push");
__attribute__((weak, visibility("default"))) long real_control(void *chain, int command, long number, void *argument) __asm__("__real_BIO_ctrl");
WRAPPER void *push(void *chain, void *source) __asm__("__wrap_BIO_push");
WRAPPER long control(void *chain, int command, long number, void *argument) __asm__("__wrap_BIO_ctrl");

static long on_step(void *filter, int step, char *buffer, size_t capacity, int command, long number, int result, const size_t *length) {
    (void)capacity, (void)command, (void)number;
    if (step == READS) cordon_filter_reads();
    if (step != HAS_READ) return result;
    void *session = NULL;
    real_control(filter, GET_SESSION, 0, (void *)&session);
    cordon_filter_has_read(session, buffer, result > 0 ? *length : 0);
    return result;
}

/* The recorder can ask only a shared OpenSSL about a session. */
static void watch(void *chain) {
    if (!chain || !cordon_contain_enabled || dlsym(RTLD_NEXT, "BIO_ctrl") != (void *)real_control) return;
    void *filter = NEXT(BIO_find_type)(chain, FILTER_TYPE);
    if (filter && !NEXT(BIO_get_callback)(filter) && !NEXT(BIO_get_callback_ex)(filter))
        NEXT(BIO_set_callback_ex)(filter, on_step);
}

void *push(void *chain, void *source) {
    watch(chain);
    return real_push(chain, source);
}

long control(void *chain, int command, long number, void *argument) {
    if (command == SET_SESSION) watch(chain);
    return real_control(chain, command, number, argument);
}
