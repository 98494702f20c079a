/* The keys that the armed signatures name. Checks read the table without a lock, so an entry is never removed or
 * moved, and a table that is outgrown is never unmapped. */
#include "checks.h"

enum { FIRST_CAPACITY = 2048, SPARSE_CAPACITY_MAX = 16384 };

struct name_table *cordon_names;
static size_t key_count;
uint64_t cordon_short_keys[(UINT16_MAX + 1) / 64];

/* Checks mostly look for keys that are absent, so the table stays at least seven eighths empty. A table that
 * has outgrown the cache anyway stays half empty, since fresh memory is slow. */
static void make_room(size_t more_keys) {
    struct name_table *old = cordon_names;
    size_t capacity = old ? old->mask + 1 : FIRST_CAPACITY;
    while (capacity < (capacity > SPARSE_CAPACITY_MAX ? 2 : 8) * (key_count + more_keys)) capacity *= 2;
    if (old && capacity == old->mask + 1) return;
    struct name_table *table = reserve(sizeof *table + capacity * sizeof *table->entries, PROT_READ | PROT_WRITE);
    if (!table) cordon_give_up("cordon: no memory for the signatures\n");
    table->mask = capacity - 1;
    for (size_t at = 0; old && at <= old->mask; at++) {
        if (old->entries[at].key) *name_entry(table, old->entries[at].key) = old->entries[at];
    }
    __atomic_store_n(&cordon_names, table, __ATOMIC_RELEASE);
}

static void add_roles(uint64_t key, unsigned roles) {
    if (!key) return;
    struct name_entry *entry = name_entry(cordon_names, key);
    key_count += !entry->key;
    entry->key = key;
    cordon_short_keys[(uint16_t)key / 64] |= 1UL << key % 64;
    entry->next_roles |= roles;
}

/* Whether a quiet process deals with every fault that the name covers. That may take only the site's own function, the allocator,
 * and the objects that levels.c follows. */
static bool allows_quiet(const struct cordon_fault *name) {
    if (name->kind == CORDON_BOUNDS || name->kind == CORDON_FREED) return true;
    return !name->object && (name->kind == CORDON_WILD || name->kind == CORDON_DIVISION);
}

void cordon_names_replace(const struct cordon_fault *names, size_t count) {
    make_room(key_count ? 0 : 3 * count);
    for (const struct cordon_fault *name = names; name < names + count; name++) {
        unsigned roles = name->kind == CORDON_BOUNDS  ? NAMED_FOR_BOUNDS
                         : name->kind == CORDON_FREED ? NAMED_FOR_FREED
                                                      : 0;
        make_room(3);
        if (name->kind == CORDON_UNWRITTEN) {
            add_roles(name->object, NAMED_FOR_UNWRITTEN);
            continue;
        }
        add_roles(name->site, NAMED_SITE | roles << SITE_ROLES_SHIFT);
        if (name->kind == CORDON_WILD) add_roles(name->site, SITE_OF_WILD);
        if (name->kind == CORDON_STALE) add_roles(name->site, SITE_OF_STALE);
        if (name->kind == CORDON_BOUNDS && name->object) add_roles(pair_key(name->site, name->object), NAMED_TOGETHER);
        add_roles(name->object, NAMED_OBJECT | roles | (name->kind == CORDON_STALE ? NAMED_FOR_STALE : 0));
        if (!allows_quiet(name)) add_roles(name->site, NEEDS_ALERT), add_roles(name->object, NEEDS_ALERT);
    }
    for (size_t at = 0; at <= cordon_names->mask; at++) {
        struct name_entry *entry = &cordon_names->entries[at];
        if (!entry->key) continue;
        entry->roles = entry->next_roles;
        entry->next_roles = 0;
    }
}
