/* Reports faults to the supervisor, and decides which go ahead. */
#include "replay.h"

#include <dlfcn.h>
#include <execinfo.h>
#include <link.h>

#include "cordon_runtime.h"

#pragma weak cordon_arm
#pragma weak cordon_write_is_harmless

enum { REMEMBERED_MAX = 256, EXACT_EXTENT_MAX = 256, CALLS_MAX = 48 };

/* A far access is noticed only at a site that is named. */
EXPORTED void cordon_replay_arm(void) {
    start();
    cordon_arm(world->names, world->name_count, true);
}

static bool same_kind(const struct cordon_fault *one, const struct cordon_fault *other) {
    return one->kind == other->kind && one->site == other->site && one->write == other->write &&
           one->sides == other->sides;
}

static bool is_tolerated(const struct cordon_fault *fault) {
    for (const struct cordon_fault *it = settings.tolerated; it < settings.tolerated + settings.tolerated_count; it++)
        if (cordon_excuses(it, fault)) return true;
    return false;
}

EXPORTED bool cordon_replay_tolerates(const struct cordon_fault *fault) { return settings.learning || is_tolerated(fault); }

/* A loop can trip one fault millions of times. The supervisor needs only the farthest, and for a long read only
 * roughly. */
static enum novelty { KNOWN, FARTHER, NEW } remember(const struct cordon_fault *fault) {
    static struct cordon_fault reported[2][REMEMBERED_MAX];
    const uint64_t hash = fault->site ^ fault->object ^ fault->far ^ (uint64_t)fault->sides << 1;
    struct cordon_fault *last = &reported[replaying][hash % REMEMBERED_MAX];
    const bool same = same_kind(last, fault) && last->object == fault->object && last->far == fault->far;
    if (same && fault->extent <= last->extent) return KNOWN;
    const bool runs_away = same && !fault->write && !settings.learning && last->extent > EXACT_EXTENT_MAX;
    if (runs_away && fault->extent / 2 < last->extent && is_tolerated(last) == is_tolerated(fault)) return KNOWN;
    *last = *fault;
    return same ? FARTHER : NEW;
}

/* A fault after a doubt counts only if a second replay reports it too. */
static bool hides_crashes;

void doubt_crashes(void) { hides_crashes = may_refuse(); }

static bool is_hidden(const struct cordon_fault *fault) {
    return hides_crashes && (fault->kind == CORDON_WILD || fault->kind == CORDON_DIVISION || fault->kind == CORDON_ABORT);
}

static bool traces;

/* The C library loads its unwinder at the first use, which must not be in the middle of an allocation. */
void prepare_tracing(void) { traces = world->traces && backtrace(&(void *){NULL}, 1) == 1; }

static void tell_calls(void) {
    void *calls[CALLS_MAX];
    const int count = traces && replaying ? backtrace(calls, CALLS_MAX) : 0;
    const size_t root_bytes = count ? strlen(settings.root) : 0;
    struct dl_find_object file;
    /* A call may be the last instruction of its function. */
    for (int at = 0; at < count && _dl_find_object((char *)calls[at] - 1, &file) == 0; at++) {
        const char *path = *file.dlfo_link_map->l_name ? file.dlfo_link_map->l_name : settings.program;
        if (strncmp(path, settings.root, root_bytes) == 0) path += root_bytes;
        tell_name(MESSAGE_CALL, 0, (uintptr_t)calls[at] - 1 - file.dlfo_link_map->l_addr, path);
    }
}

EXPORTED void cordon_replay_fault(const struct cordon_fault *fault) {
    start();
    if (fault->kind == CORDON_STACK_OVERFLOW && stack_is_short && virtual_thread == virtual_process) give_up("give it so large a stack");
    if (is_hidden(fault)) give_up("tell whether a real server would crash");
    const bool changes_nothing = cordon_write_is_harmless;
    cordon_write_is_harmless = false;
    const bool tolerated = replaying && is_tolerated(fault);
    /* The owner of a harness is shown its tolerated faults too. */
    if (tolerated && (is_undoable() || !serves_requests)) return;
    const bool possible = fault->far || fault->kind == CORDON_BOUNDS || fault->kind == CORDON_FREED ||
                          fault->kind == CORDON_STALE || fault->kind == CORDON_OVERLAP || fault->kind == CORDON_UNWRITTEN;
    /* A harmless access may come before the real bug, and must not hide it. But a write that keeps getting farther
     * would soon be in the next object, where no check would stop it. */
    const enum novelty novelty = remember(fault);
    const bool harmless =
        fault->far || (!fault->write && fault->kind != CORDON_OVERLAP) || (changes_nothing && novelty != FARTHER);
    const bool goes_ahead = possible && (harmless || tolerated || settings.learning || world->mode == MODE_PAST_WRITES || !replaying);
    if (goes_ahead && novelty == KNOWN) return;
    tell_calls();
    const uint32_t ending = goes_ahead ? 0 : answer_number(REQUEST_FAULTED);
    const struct message message = {.kind = MESSAGE_FAULT, .number = ending, .id = has_used_unknown(), .fault = *fault};
    send_with(channel, &message, sizeof message, -1);
    if (goes_ahead) return;
    if (is_undoable()) abandon_request();
    RAW(exit_group, 0);
}

EXPORTED void cordon_replay_crash(const struct cordon_fault *fault, bool has_recovered) {
    if (!replaying || is_hidden(fault)) return;
    if (is_undoable()) RAW(exit_group, 0);
    if (!has_recovered) tell_calls();
    const struct message message = {
        .kind = has_recovered ? MESSAGE_RECOVERED : MESSAGE_CRASHING, .id = has_used_unknown(), .fault = *fault};
    send_with(channel, &message, sizeof message, -1);
}
