/* Scenes in which a server reads its client with `fscanf` or `getline`. */
#include <wchar.h>

#include "scene.h"

// NOLINTBEGIN: a call that fails shows in the scene's result.
static long total;
static char name[64] = "an earlier client's name", *line;
static size_t capacity;

SCENE(a_stopped_scan_gives_back_what_it_overwrote) {
    FILE *stream = fdopen(client("666\n"), "r");
    if (fscanf(stream, "%ld", &total) > 0) crash();
    EXPECT(total == 0);
}

SCENE(so_does_one_of_standard_input) {
    dup2(client("1 666\n"), STDIN_FILENO);
    EXPECT(scanf("%ld", &total) == 1);
    if (scanf("%ld", &total) > 0) crash();
    EXPECT(total == 1 && is_dropped(STDIN_FILENO));
}

SCENE(so_does_one_with_every_kind_of_field) {
    static int position = 7;
    static double price = 1.5;
    FILE *stream = fdopen(client("first second,abc 2.5 block\n"), "r");
    if (fscanf(stream, "%s %9[^,],%3c%lf%ms%n", name, name, name + 2, &price, &line, &position) > 0) crash();
    EXPECT(!strcmp(name, "an earlier client's name") && price == 1.5 && !line && position == 7);
}

SCENE(so_does_one_that_overruns_its_own_target) {
    FILE *stream = fdopen(client("5 abcdefghijklmnop\n"), "r");
    name[60] = '!';
    EXPECT(fscanf(stream, "%ld%s", &total, name + 60) == EOF && total == 0 && name[60] == '!');
}

SCENE(a_scan_of_wide_text_is_not_half_undone) {
    static wchar_t wide[16];
    int own = client("attack\n");
    if (fscanf(fdopen(own, "r"), "%9ls", wide) > 0) total++, overrun();
    EXPECT(is_dropped(own) && total == (*wide != 0));
}

SCENE(a_stopped_line_leaves_its_buffer) {
    static char attack[6000];
    memset(attack, 'x', sizeof attack - 2), attack[sizeof attack - 2] = '\n';
    if (getline(&line, &capacity, fdopen(client("attack\n"), "r")) > 0) crash();
    EXPECT(!*line && getline(&line, &capacity, fdopen(client("innocent\n"), "r")) == 9);
    if (getdelim(&line, &capacity, 'k', fdopen(client("attack\n"), "r")) > 0) crash();
    if (getline(&line, &capacity, fdopen(client(attack), "r")) > 0) crash();
    EXPECT(!strcmp(line, "innocent\n"));
}

/* Gives the same random input to a client's stream and to a pipe's, which only the C library reads. */
APART void open_twins(FILE *streams[2]) {
    static const char *const pieces[] = {" ", "\n", ",", "%", "", "-1", "12", "0x1f", "2.5e3", "word", "-", NULL};
    static char input[20000];
    size_t length = 0;
    for (int count = rand() % 9; count--;) {
        const char *piece = pieces[rand() % 12];
        size_t bytes = piece ? strlen(piece) ?: 1 : rand() % 2400;
        piece ? memcpy(input + length, piece, bytes) : memset(input + length, 'x', bytes);
        length += bytes;
    }
    int own = client_of(AF_UNIX, SOCK_STREAM, ""), ends[2];
    pipe(ends), write(ends[1], input, length), write(peers[own], input, length);
    close(ends[1]), close(peers[own]), close(peers[own] - 1);
    streams[0] = fdopen(own, "r"), streams[1] = fdopen(ends[0], "r");
}

static void close_twins(FILE *streams[2]) {
    EXPECT(!feof(streams[0]) == !feof(streams[1]) && getc(streams[0]) == getc(streams[1]));
    fclose(streams[0]), fclose(streams[1]);
}

SCENE(a_legitimate_scan_is_the_c_librarys) {
    static const char *const parts[] = {"%d", "%hhi", "%hx", "%'llu", "%2zd", "%f", "%lg", "%p", "%n", "%hhn", "%s", "%3s", "%c", "%1500c",
                                        "%[^,]", "%4[]%a-z]", "%*d", "%*s", "%*[%]", "%%", " ", ",", "%Lf", "%3ls"};
    static _Alignas(16) char targets[2][4][20000];
    for (int round = 0; round < 20000; round++) {
        FILE *streams[2];
        char format[64] = "";
        int results[2];
        for (int count = 0; count < 4; count++) strcat(format, parts[rand() % 24]);
        if (round % 50 == 0) strcpy(format, "%3$d %1$s%4$n%2$2c");
        open_twins(streams);
        for (int at = 0; at < 2; at++) {
            memset(targets[at], '?', sizeof *targets);
            results[at] = fscanf(streams[at], format, targets[at][0], targets[at][1], targets[at][2], targets[at][3]);
        }
        if (results[0] != results[1] || memcmp(targets[0], targets[1], sizeof *targets)) dprintf(report, "%s: ", format), EXPECT(false);
        close_twins(streams);
    }
}

SCENE(a_legitimate_line_or_new_block_is_the_c_librarys) {
    for (int round = 0; round < 5000; round++) {
        FILE *streams[2];
        size_t capacities[2] = {round % 300, round % 300};
        char *lines[2] = {malloc(round % 300), malloc(round % 300)}, *words[2] = {name, name};
        open_twins(streams);
        ssize_t length = getline(&lines[0], &capacities[0], streams[0]);
        EXPECT(length == getline(&lines[1], &capacities[1], streams[1]) && !memcmp(lines[0], lines[1], length + 1));
        EXPECT(length < (ssize_t)capacities[0] && (length > 4000 || capacities[0] == capacities[1]));
        EXPECT(fscanf(streams[0], "%m[a-z]", &words[0]) == fscanf(streams[1], "%m[a-z]", &words[1]));
        EXPECT(words[0] == words[1] || !strcmp(words[0], words[1]));
        close_twins(streams);
    }
}
// NOLINTEND
