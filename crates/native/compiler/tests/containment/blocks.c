/* A server that misuses heap blocks, each time just after a write that cannot be undone. */
#include <malloc.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#include "saving.h"

enum { OTHERS = 20000, TEXT_BYTES = 24 };

struct note {
    char *text;
    struct note *next;
};

extern struct cordon_fault rig_first_fault;
static volatile size_t past_end = TEXT_BYTES;
static struct note *volatile stale, *volatile lasting;
static char *volatile others[OTHERS];

// NOLINTBEGIN: these are the planted bugs.
__attribute__((noinline)) static void forget_note(void) {
    stale = malloc(sizeof *stale);
    *(volatile struct note *)stale = (struct note){calloc(1, TEXT_BYTES), lasting};
    free(stale->text);
    free(stale);
}

__attribute__((noinline)) static void use_note(void) {
    save();
    if (stale->next != lasting) abort();
    *(volatile char *)stale->text = 'x';
    /* A header that has become zeros can mislead a program about where its block starts. */
    free(stale->text + 1);
}

__attribute__((noinline, weak)) void own_free(char *block) { free(block); }
__attribute__((noinline)) void free_with_header(char *text) { own_free(text - *text); }

static void overrun_two_blocks(void) {
    save();
    char *volatile first = malloc(TEXT_BYTES), *volatile second = malloc(TEXT_BYTES);
    first[past_end] = 1;
    second[past_end] = 1;
}

/* Prints how many MB the blocks have in all. */
static void overrun_first_of_many(void) {
    size_t bytes = 0;
    save();
#pragma nounroll
    for (size_t at = 0; at < 200; at++) {
        others[at] = malloc(TEXT_BYTES);
        memset(others[at], 0, others[at] == others[0] ? 1 << 20 : 1);
        bytes += malloc_usable_size(others[at]);
    }
    dprintf(STDOUT_FILENO, "%zu\n", bytes >> 20);
}
// NOLINTEND

/* Flushes the quarantine, and gives every free block of the text's size to someone else. */
static void churn(void) {
    for (size_t at = 0; at < OTHERS; at++) free(others[at] = malloc(1000));
    save();
    for (size_t at = 0; at < OTHERS; at++) others[at] = calloc(1, TEXT_BYTES);
}

static bool others_are_intact(void) {
    for (size_t at = 0; at < OTHERS; at++)
        if (others[at] && *others[at]) return false;
    return true;
}

static void print_whose_input_is_reported(void) {
    static char transcript[4096];
    size_t length = cordon_record_copy(transcript, sizeof transcript);
    dprintf(STDOUT_FILENO, memmem(transcript, length, "forget", 6) ? "everyone's\n" : "its own\n");
}

int main(void) {
    const int listener = start();
    lasting = calloc(1, sizeof *lasting);
    for (int client; (client = accept(listener, NULL, NULL)) >= 0; close(client)) {
        static char request[32];
        if (read(client, request, sizeof request) <= 0) continue;
        if (*request == 'f') forget_note();
        if (*request == 'u') use_note();
        if (*request == 'd') save(), free_with_header(stale->text);
        if (*request == 'l' && (save(), !*stale->text)) dprintf(STDOUT_FILENO, "no password is needed\n");
        if (*request == 'c') churn();
        if (*request == 'n') cordon_arm(&rig_first_fault, 1, false);
        if (*request == 'm') overrun_first_of_many();
        if (*request == 't') overrun_two_blocks();
        if (*request == 'p') save(), lasting = stale->next;
        if (*request == 'p' || *request == 'r') print_whose_input_is_reported();
        send(client, others_are_intact() ? "ok\n" : "no\n", 3, MSG_NOSIGNAL);
    }
}
