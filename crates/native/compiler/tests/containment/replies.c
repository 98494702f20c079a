/* Scenes in which a server counts each request in a local variable, once it has answered it. */
#include <sys/mman.h>

#include "scene.h"

// NOLINTBEGIN: a call that fails shows in the scene's result.
static char input[64], reply[70000];

static void leave(void) { _exit(0); }

/* Each request is one byte. `!` has a fault before its reply, and `\a` has one after it. */
APART long count_deliveries(int own, size_t reply_bytes, bool uses_file) {
    volatile long delivered = 0;
    setsockopt(own, SOL_SOCKET, SO_SNDBUF, &(int){2 * sizeof reply}, sizeof(int));
    for (ssize_t length = read(own, input, sizeof input), at = 0; at < length; at++, delivered++) {
        if (input[at] == '!') crash();
        if (uses_file) access("absent", F_OK);
        if (write(own, reply, reply_bytes) < 0) break;
        if (input[at] == '\a') crash();
    }
    EXPECT(is_dropped(own));
    return delivered;
}

SCENE(work_that_follows_its_reply_stays) { EXPECT(count_deliveries(client("\n!"), 5000, false) == 1); }
SCENE(the_attacks_own_reply_may_be_failed) { EXPECT(count_deliveries(client("\n\a"), 2, false) == 1); }

static void keep_count_or_end(const char *requests, size_t reply_bytes, bool uses_file) {
    rig_at_end = leave;
    EXPECT(count_deliveries(client(requests), reply_bytes, uses_file) == 1);
}

SCENE(a_reply_that_is_too_long_to_repeat_is_not_failed) { keep_count_or_end("\n!", sizeof reply, false); }
SCENE(a_reply_that_depends_on_a_file_is_not_failed) { keep_count_or_end("\n!", 2, true); }
SCENE(a_reply_is_not_failed_if_the_attack_shares_its_line) { keep_count_or_end(";!", 2, false); }

SCENE(nor_is_the_last_of_several_replies_on_that_line) {
    rig_at_end = leave;
    EXPECT(count_deliveries(client(";;!"), 2, false) == 2);
}

SCENE(an_allocation_that_follows_a_reply_and_a_commit_is_not_failed) {
    static char *volatile receipt;
    int own = client("\n!");
    rig_at_end = leave;
    read(own, input, 2), write(own, "ok", 2), commit();
    if ((receipt = malloc(8))) crash();
    EXPECT(false);
}

static void share_word(void) { mmap(NULL, 8, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0); }

SCENE(a_mapping_that_no_other_process_has_allows_the_search) { share_word(), EXPECT(count_deliveries(client("\n\a"), 2, false) == 1); }

static void end_after(long child) {
    if (!child) leave();
    rig_at_end = leave;
    count_deliveries(client("\n!"), 2, false), EXPECT(false);
}

SCENE(one_that_a_child_has_does_not) { share_word(), end_after(fork()); }
SCENE(even_if_the_fork_was_in_assembly) { share_word(), end_after(unseen(SYS_fork, 0, NULL, 0)); }
// NOLINTEND
