/* Limits how often a back end's read is failed. A program may then ask again, and meet the same fault for ever.
 *
 * Each failure is taken from two accounts. Any traffic refills the first, which soon stops a loop in a quiet server. The
 * second is refilled only when the program gives up a client's request, so it stops the loop however busy the server is. */
#include "descriptors.h"

enum { SPARE_FAILURES = 16, FAILURES_PER_CALL = 4, JOBS_PER_FAILURE = 16, FAILURES_MAX = 1024 };
static int earned_by_traffic = SPARE_FAILURES, earned_by_giving_up = FAILURES_MAX;

static __thread bool has_clients;
static __thread unsigned jobs_in_a_row;
/* The client that was read last in this turn of the event loop, until a back end is asked on its behalf. */
static __thread struct asker latest;
/* Counts the questions to all back ends, to order them with clients' requests. */
static uint64_t question_count;
/* The number of the question whose answer has just been failed, until the thread reads, waits or asks again. */
static __thread uint64_t failed_question;

/* What the thread's last failed answer has cost, up to its next read or wait. */
static __thread struct cost {
    uint32_t asker;
    bool is_open, has_given_up_asker, has_done_more;
} cost;

static void earn(int *account, int count) {
    if (__atomic_load_n(account, __ATOMIC_RELAXED) < FAILURES_MAX) __atomic_add_fetch(account, count, __ATOMIC_RELAXED);
}

static bool is_client(const struct descriptor *entry) { return entry && (entry->role == ROLE_CLIENT || entry->role == ROLE_DATAGRAM); }

static void note_traffic(void) {
    has_clients = true;
    earn(&earned_by_traffic, FAILURES_PER_CALL);
}

/* Null if that client has been answered or closed since. */
static struct descriptor *still_waiting(struct asker asker) {
    struct descriptor *client = cordon_descriptor(asker.descriptor);
    return client && asker.connection && client->connection == asker.connection && client->replies == asker.replies ? client : NULL;
}

void cordon_note_request(int descriptor) {
    struct descriptor *source = cordon_descriptor(descriptor);
    failed_question = 0;
    cost.is_open = false;
    latest = is_client(source) ? (struct asker){descriptor, source->connection, source->replies} : (struct asker){0};
    if (is_client(source)) note_traffic(), source->question = __atomic_load_n(&question_count, __ATOMIC_RELAXED) + 1;
}

/* Other clients' questions may queue behind a repeated one, so only the first counts, even if it is nobody's. */
void cordon_note_question(struct descriptor *back_end) {
    if (!back_end->owes_answer && !still_waiting(back_end->asker)) back_end->asker = latest;
    latest = (struct asker){0};
    back_end->question = __atomic_add_fetch(&question_count, 1, __ATOMIC_RELAXED);
    failed_question = 0;
    cost.has_done_more |= cost.is_open;
}

/* A question that was queued for a later turn is nobody's. But if the program reacts to its failure by giving up a request
 * that is older, that was probably the cause. This is less sure, so it pays for no further try. */
void cordon_note_request_over(struct descriptor *client) {
    if (!is_client(client)) return;
    const bool is_given_up = client->question && client->question <= failed_question;
    if (client->has_lost_answer || is_given_up) earn(&earned_by_giving_up, client->has_lost_answer ? FAILURES_PER_CALL : 1);
    if (is_given_up) failed_question = 0;
    if (cost.is_open) *(client->connection == cost.asker ? &cost.has_given_up_asker : &cost.has_done_more) = true;
    client->question = 0;
    client->has_lost_answer = false;
    client->replies++;
}

void cordon_note_message(int descriptor) {
    struct descriptor *peer = cordon_descriptor(descriptor);
    if (is_client(peer)) note_traffic(), cordon_note_request_over(peer);
    if (peer && peer->role == ROLE_BACK_END) cordon_note_question(peer), peer->owes_answer = true;
}

/* A login looks like a few jobs, and must not pay for its own try. */
void cordon_note_job_done(void) {
    if (!has_clients && ++jobs_in_a_row % JOBS_PER_FAILURE == 0) earn(&earned_by_traffic, 1);
}

bool cordon_may_fail_back_end(void) {
    jobs_in_a_row = 0;
    return !cordon_is_out_of_failures() && __atomic_load_n(&earned_by_traffic, __ATOMIC_RELAXED) > 0 &&
           __atomic_fetch_sub(&earned_by_traffic, 1, __ATOMIC_RELAXED) > 0;
}

bool cordon_failure_cost_only_asker(void) { return cost.has_given_up_asker && !cost.has_done_more; }

bool cordon_is_out_of_failures(void) { return __atomic_load_n(&earned_by_giving_up, __ATOMIC_RELAXED) <= 0; }

void cordon_note_lost_answer(const struct descriptor *back_end) {
    struct descriptor *client = still_waiting(back_end->asker);
    if (client) client->has_lost_answer = true;
    cost = (struct cost){.asker = client ? client->connection : 0, .is_open = true};
    failed_question = back_end->question;
    __atomic_sub_fetch(&earned_by_giving_up, 1, __ATOMIC_RELAXED);
}
