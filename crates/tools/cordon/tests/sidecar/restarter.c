/* Closes its descriptors as `arguments[1]` says, and starts the rest of its arguments as `arguments[2]` says. With
 * one argument, it says whether it has a table. */
#include <fcntl.h>
#include <spawn.h>
#include <stdint.h>
#include <stdio.h>
#include <string.h>
#include <sys/wait.h>
#include <unistd.h>

extern volatile uint64_t cordon_generation_page[];

int main(int count, char **arguments) {
    if (count == 2) return puts(cordon_generation_page[0] ? "protected" : "unprotected") < 0;
    const char *closing = arguments[1], *starting = arguments[2];
    char **rest = arguments + 3;
    for (int descriptor = 3; descriptor < 1024; descriptor++) {
        if (!strcmp(closing, "close")) close(descriptor);
        if (!strcmp(closing, "fcntl")) fcntl(descriptor, F_SETFD, FD_CLOEXEC);
    }
    int high = fcntl(STDIN_FILENO, F_DUPFD, 300), low = dup(STDIN_FILENO);
    if (!strcmp(closing, "closefrom")) closefrom(3);
    else if (!strcmp(closing, "close_range")) close_range(3, ~0U, 0);
    else close(high), close(low);
    if (!close(high) || !close(low)) return 1;

    if (!strcmp(starting, "execv")) execv(rest[0], rest);
    if (!strcmp(starting, "execvp")) execvp(rest[0], rest);
    if (!strcmp(starting, "execve")) execve(rest[0], rest, environ);
    if (!strcmp(starting, "execlp")) execlp(rest[0], rest[0], rest[1], NULL);
    if (!strcmp(starting, "execle")) execle(rest[0], rest[0], rest[1], NULL, environ);
    if (!strcmp(starting, "fexecve")) fexecve(open(rest[0], O_RDONLY), rest, environ);
    return strcmp(starting, "posix_spawn") != 0 || posix_spawn(NULL, rest[0], NULL, NULL, rest, environ) || wait(NULL) < 0;
}
