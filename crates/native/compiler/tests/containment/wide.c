/* A server that greets each client through a stream, in wide characters if it has an argument. */
#include <wchar.h>

#include "saving.h"

int main(int count, char **arguments) {
    (void)arguments;
    for (const int listener = start();;) {
        FILE *client = fdopen(accept(listener, NULL, NULL), "r+"); // NOLINT: a failure ends the test.
        if (!client) abort();
        (void)(count > 1 ? fputws(L"hello", client) : fputs("hello", client));
        (void)fclose(client);
    }
}
