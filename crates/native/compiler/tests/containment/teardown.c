/* Scenes in which a handler faults once its peer has left. */
#include "scene.h"

// NOLINTBEGIN: a call that fails shows in the scene's result.
typedef long pair __attribute__((vector_size(16)));
static struct link {
    char state;
    short port;
    long bytes;
    double load;
    pair times;
    int tries[400];
} *volatile link_;
static volatile int index_ = 300;
static int closed;

APART void store_every_way(void) {
    struct link *it = link_;
#define THEN __asm__ volatile("" ::: "memory")
    it->state = 1; THEN; it->port = 2; THEN; it->bytes = 3; THEN; it->state = index_; THEN; it->port = index_; THEN;
    it->load = index_; THEN; it->times = (pair){index_, 1}; THEN; it->tries[index_] = 4; THEN; it->tries[399] = index_;
}

APART void store_and_load(void) { link_->bytes = 1, closed = link_->port; }

/* The peer is a back end, so the end of its stream is no request. */
APART void on_end(int own, void (*work)(void)) {
    char byte;
    if (!read(own, &byte, 1)) work(), closed++;
    close(own);
}

APART int ended_back_end(void) {
    const int other = client(""), own = peers[other];
    close(other);
    return own;
}

extern volatile int rig_attacks;

SCENE(a_skipped_release_after_an_undone_use_of_its_block_is_no_second_attack) {
    char input[8], *volatile used = malloc(8), *volatile other = malloc(8);
    free(used), free(other);
    if (read(client("attack"), input, sizeof input) > 0) *(volatile char *)used = 1, EXPECT(false);
    read(client("hello"), input, sizeof input);
    commit();
    TURN();
    free(used);
    EXPECT(rig_attacks == 1);
    TURN();
    free(other);
    EXPECT(rig_attacks == 2);
}

static void pass(void) { syscall(SYS_exit_group, 0); }

SCENE(stores_through_null_are_skipped_in_a_teardown) {
    for (int attacks = 0; attacks < 3; attacks++) {
        const int own = ended_back_end();
        TURN();
        on_end(own, store_every_way);
    }
    EXPECT(closed == 3);
}

SCENE(a_load_through_null_still_ends_the_worker) {
    const int own = ended_back_end();
    TURN();
    rig_at_end = pass;
    on_end(own, store_and_load);
    EXPECT(false);
}

SCENE(no_store_is_skipped_once_the_handler_has_returned) {
    const int own = ended_back_end();
    TURN();
    on_end(own, store_every_way);
    rig_at_end = pass;
    store_every_way();
    EXPECT(false);
}
// NOLINTEND
