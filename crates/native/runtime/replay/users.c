/* The user and the groups that the server believes it has. Nothing here changes what the kernel lets it do.
 *
 * Some servers refuse to run as root, so one starts as an ordinary user unless its build says otherwise. But the real
 * server may have started as root, so that user may change its ids, until it gives that right up as root would. */
#include "replay.h"

#include <linux/capability.h>
#include <sys/types.h>

enum { ROOT = 0, ORDINARY_USER = 1000, GROUPS_MAX = 1024, REAL = 0, EFFECTIVE, SAVED, KINDS };
#define UNCHANGED ((id_t)-1)

uid_t first_user;
static id_t users[KINDS], groups[KINDS];
/* A bit for each of the user's ids that the server has never set. It would still be root's on a real machine. */
static unsigned untouched = (1 << KINDS) - 1;
static gid_t other_groups[GROUPS_MAX];
static unsigned other_group_count;
static struct __user_cap_data_struct capabilities[2];

static void give_root_capabilities(void) {
    const uint32_t upper = (1U << (CAP_CHECKPOINT_RESTORE - 31)) - 1;
    capabilities[0] = (struct __user_cap_data_struct){UINT32_MAX, UINT32_MAX, 0};
    capabilities[1] = (struct __user_cap_data_struct){upper, upper, 0};
}

void choose_user(void) {
    first_user = stat_path(own_path("/.cordon/as-root"), &(struct stat){0}) == 0 ? ROOT : ORDINARY_USER;
    for (int kind = 0; kind < KINDS; kind++) users[kind] = groups[kind] = first_user;
    if (first_user == ROOT) give_root_capabilities();
}

bool is_privileged(int capability) {
    return users[EFFECTIVE] == ROOT || (untouched && users[EFFECTIVE] == first_user) ||
           capabilities[0].effective >> capability & 1;
}

uid_t real_user(void) { return users[REAL]; }

bool has_given_up_root(void) {
    return users[REAL] != ROOT && users[REAL] != first_user && !(capabilities[0].effective >> CAP_DAC_OVERRIDE & 1);
}

static id_t *ids_for(const struct call *call) {
    const long it = call->number;
    const bool gets_group = it == SYS_getgid || it == SYS_getegid || it == SYS_getresgid || it == SYS_setfsgid;
    return gets_group || it == SYS_setgid || it == SYS_setregid || it == SYS_setresgid ? groups : users;
}

static bool has(const id_t ids[KINDS], id_t id) { return ids[REAL] == id || ids[EFFECTIVE] == id || ids[SAVED] == id; }

/* The C library repeats each change in every thread, so a repeat must have the same result. */
static long change(id_t ids[KINDS], const id_t wanted[KINDS]) {
    const bool may = is_privileged(ids == users ? CAP_SETUID : CAP_SETGID);
    const bool was_root = users[EFFECTIVE] == ROOT, had_root = has(users, ROOT);
    for (int kind = 0; kind < KINDS; kind++)
        if (wanted[kind] != UNCHANGED && !has(ids, wanted[kind]) && !may && !(wanted[kind] == ROOT && untouched)) return -EPERM;
    for (int kind = 0; kind < KINDS; kind++)
        if (wanted[kind] != UNCHANGED) ids[kind] = wanted[kind], untouched &= ~((ids == users) << kind);
    for (size_t half = 0; half < COUNT(capabilities); half++) {
        if (had_root && !has(users, ROOT) && !keeps_capabilities()) capabilities[half].permitted = 0;
        if (was_root != (users[EFFECTIVE] == ROOT)) capabilities[half].effective = was_root ? 0 : capabilities[half].permitted;
    }
    return 0;
}

static long answer_set(const struct call *call) {
    id_t *ids = ids_for(call);
    const id_t id = call->args[0], others = is_privileged(ids == users ? CAP_SETUID : CAP_SETGID) ? id : UNCHANGED;
    return id == UNCHANGED ? -EINVAL : change(ids, (id_t[]){others, id, others});
}

static long answer_set_two(const struct call *call) {
    id_t *ids = ids_for(call);
    const id_t real = call->args[0], effective = call->args[1];
    const bool saves = real != UNCHANGED || (effective != UNCHANGED && effective != ids[REAL]);
    const id_t saved = effective == UNCHANGED ? ids[EFFECTIVE] : effective;
    return change(ids, (id_t[]){real, effective, saves ? saved : UNCHANGED});
}

static long answer_set_three(const struct call *call) {
    return change(ids_for(call), (id_t[]){call->args[0], call->args[1], call->args[2]});
}

static long answer_get(const struct call *call) {
    return ids_for(call)[call->number == SYS_getuid || call->number == SYS_getgid ? REAL : EFFECTIVE];
}

static long answer_get_three(const struct call *call) {
    for (int kind = 0; kind < KINDS; kind++) *(id_t *)call->args[kind] = ids_for(call)[kind];
    return 0;
}

static long answer_setgroups(const struct call *call) {
    const unsigned count = call->args[0];
    if (!is_privileged(CAP_SETGID)) return -EPERM;
    if (count > GROUPS_MAX) return -ENOSYS;
    if (count) memcpy(other_groups, (void *)call->args[1], count * sizeof(gid_t));
    other_group_count = count;
    return 0;
}

static long answer_getgroups(const struct call *call) {
    const unsigned room = call->args[0];
    if (room && room < other_group_count) return -EINVAL;
    if (room) memcpy((void *)call->args[1], other_groups, other_group_count * sizeof(gid_t));
    return other_group_count;
}

/* A program asks for the version by giving a wrong one. */
static long answer_capabilities(const struct call *call) {
    uint32_t *version = (uint32_t *)call->args[0];
    void *sets = (void *)call->args[1];
    const bool is_wide = *version == _LINUX_CAPABILITY_VERSION_2 || *version == _LINUX_CAPABILITY_VERSION_3;
    const size_t size = sizeof *capabilities * (is_wide ? 2 : *version == _LINUX_CAPABILITY_VERSION_1);
    if (!size) *version = _LINUX_CAPABILITY_VERSION_3;
    if (sets && call->number == SYS_capget) memcpy(sets, capabilities, size);
    if (sets && call->number == SYS_capset) memcpy(capabilities, sets, size);
    return sets && !size ? -EINVAL : 0;
}

const struct diversion user_calls[] = {
    {.number = SYS_getuid, answer_get},
    {.number = SYS_geteuid, answer_get},
    {.number = SYS_getgid, answer_get},
    {.number = SYS_getegid, answer_get},
    {.number = SYS_setfsuid, answer_get},
    {.number = SYS_setfsgid, answer_get},
    {.number = SYS_getresuid, answer_get_three},
    {.number = SYS_getresgid, answer_get_three},
    {.number = SYS_setuid, answer_set},
    {.number = SYS_setgid, answer_set},
    {.number = SYS_setreuid, answer_set_two},
    {.number = SYS_setregid, answer_set_two},
    {.number = SYS_setresuid, answer_set_three},
    {.number = SYS_setresgid, answer_set_three},
    {.number = SYS_getgroups, answer_getgroups},
    {.number = SYS_setgroups, answer_setgroups},
    {.number = SYS_capget, answer_capabilities},
    {.number = SYS_capset, answer_capabilities},
    {0},
};
