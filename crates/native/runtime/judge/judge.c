/* Decides whether a faulting access goes ahead, by the rules in docs/servers.md. */
#include <stdatomic.h>

#include "judge.h"

#pragma weak cordon_replay_fault
#pragma weak cordon_replay_tolerates

const struct cordon_table *cordon_table;
struct cordon_mailbox *cordon_mailbox;
bool cordon_has_private_mailbox;
__thread bool cordon_may_recover, cordon_is_undecided;

bool cordon_is_detector(const struct cordon_rules *rules) { return rules->flags & CORDON_DETECTOR && !cordon_has_private_mailbox; }

enum finding { EXCUSED, CERTIFIED, OBSERVED, SHORT_READ, UNDECIDED };

static bool covers(const struct cordon_fault *name, const struct cordon_fault *fault) {
    if (name->kind == CORDON_BOUNDS && fault->kind == CORDON_WILD) return name->site == fault->site;
    if (name->kind == CORDON_WILD && fault->kind == CORDON_BOUNDS) return name->site == fault->site;
    bool same_object = !fault->far && name->object != 0 && name->object == fault->object;
    return name->kind == fault->kind && (name->site == fault->site || same_object);
}

static bool any(bool matches(const struct cordon_fault *, const struct cordon_fault *),
                const struct cordon_fault *entries, size_t count, const struct cordon_fault *fault) {
    for (size_t i = 0; i < count; i++) {
        if (matches(&entries[i], fault)) return true;
    }
    return false;
}

/* The rules may be overwritten meanwhile. The caller then discards the result. */
static enum finding look_up(const struct cordon_rules *rules, const struct cordon_fault *fault) {
    const volatile struct cordon_rules *counts = rules;
    size_t tolerated = counts->tolerated, lifted = counts->lifted;
    size_t observed = counts->observed, enforced = counts->enforced;
    if (tolerated + lifted + observed + enforced > CORDON_TABLE_ENTRIES_MAX) return EXCUSED;
    const struct cordon_fault *lifted_names = rules->entries + tolerated, *observed_names = lifted_names + lifted;

    if (any(cordon_excuses, rules->entries, tolerated, fault)) return EXCUSED;
    if (any(same_name, lifted_names, lifted, fault)) return EXCUSED;
    if (any(same_name, observed_names, observed, fault)) return OBSERVED;
    if (any(covers, observed_names + observed, enforced, fault)) return CERTIFIED;
    if (any(covers, observed_names, observed, fault)) return OBSERVED;
    if (fault->far) return EXCUSED;
    if (any(covers, lifted_names, lifted, fault)) return EXCUSED;
    bool is_read = fault->kind == CORDON_BOUNDS && !fault->write;
    return is_read && fault->extent <= CORDON_SHORT_READ_BYTES ? SHORT_READ : UNDECIDED;
}

bool cordon_tolerates(const struct cordon_fault *fault) {
    if (cordon_replay_tolerates) return cordon_replay_tolerates(fault);
    while (cordon_table) {
        uint64_t generation = cordon_table->generation;
        enum finding finding = look_up(&cordon_table->halves[generation % 2], fault);
        atomic_thread_fence(memory_order_acquire);
        if (cordon_table->generation == generation) return finding == EXCUSED;
    }
    return false;
}

static enum cordon_decision conclude(const struct cordon_fault *fault, enum cordon_outcome outcome) {
    if (outcome == CORDON_BLOCKED) return CORDON_STOP;
    if (outcome == CORDON_STOPPED_BY_DETECTOR) return CORDON_STOP_UNSIGNED;
    cordon_count(fault, outcome, NULL);
    return CORDON_PROCEED;
}

enum cordon_decision cordon_judge(const struct cordon_fault *fault) {
    if (cordon_replay_fault) {
        cordon_replay_fault(fault);
        return CORDON_PROCEED;
    }
    while (cordon_table) {
        uint64_t generation = cordon_table->generation;
        const struct cordon_rules *rules = &cordon_table->halves[generation % 2];
        bool observes = rules->flags & CORDON_OBSERVE, detector = cordon_is_detector(rules);
        bool recorded = rules->flags & CORDON_RECORDED;
        enum finding finding = look_up(rules, fault);
        atomic_thread_fence(memory_order_acquire);
        if (cordon_table->generation != generation) continue;

        if (finding == EXCUSED) break;
        if (recorded && cordon_await_recorder(fault)) continue;
        if (finding == CERTIFIED) return conclude(fault, observes ? CORDON_OBSERVED : CORDON_BLOCKED);
        if (finding == OBSERVED) return conclude(fault, CORDON_OBSERVED);
        if (finding == SHORT_READ) return conclude(fault, CORDON_SHORT_READ);
        /* A report makes other hosts block, so a server that only observes leaves it to the detectors. */
        if (detector || !observes) cordon_report(fault);
        if (observes) return conclude(fault, CORDON_UNDECIDED);
        if (detector && fault->write && !cordon_may_recover) return conclude(fault, CORDON_STOPPED_BY_DETECTOR);
        if (cordon_hold(fault, generation)) continue;
        cordon_is_undecided = true;
        return conclude(fault, CORDON_UNDECIDED);
    }
    return CORDON_PROCEED;
}
