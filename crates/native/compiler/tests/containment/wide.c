/* A server that answers each client through a stream, in the way that its argument names. */
#include <string.h>
#include <wchar.h>

#include "saving.h"

// NOLINTBEGIN: a failure ends the test.
static bool serve(FILE *client, const char *way) {
    if (fwide(client, 0)) return false;
    if (!strcmp(way, "wide")) return fgetwc(client) == L'\n' && fwprintf(client, L"%ls", L"hello") == 5;
    if (fgetc(client) != '\n' || fputs("hello", client) < 0) return false;
    return strcmp(way, "reopened") != 0 || (freopen("/dev/zero", "r", client) && fgetwc(client) == 0);
}

int main(int count, char **arguments) {
    for (const int listener = start();;) {
        FILE *client = fdopen(accept(listener, NULL, NULL), "re+");
        if (!client || !serve(client, arguments[count - 1]) || fclose(client)) abort();
    }
}
// NOLINTEND
