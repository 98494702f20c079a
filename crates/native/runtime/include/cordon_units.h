/* What the compiler pass emits for each translation unit, and the runtime in checks/ reads.
 * Both include this file, and nothing else depends on these layouts. */
#ifndef CORDON_UNITS_H
#define CORDON_UNITS_H

#include <stdint.h>

/* One byte of shadow stands for eight bytes of memory. An access whose shadow is zero needs no closer look. */
#define CORDON_SHADOW_OFFSET 0x7fff8000L
#define CORDON_ADDRESS_MASK ((1UL << 47) - 1)
enum {
    CORDON_GRANULE = 8,
    /* Accesses this close to one pointer share the calculation of its shadow. */
    CORDON_SHARED_OFFSET_MAX = 16384,
    /* One call of `cordon_check_neighbours` stands for up to this many accesses. */
    CORDON_NEIGHBOURS_MAX = 8,
};

/* A heap block's tag holds the number of its origin above this many other bits. */
enum { CORDON_ORIGIN_SHIFT = 12, CORDON_UNIT_ORIGINS_MAX = 1 << 16 };
/* A pool's allocator adds the first to the origin if its block's bytes mean nothing, and the second if the program may hand the
 * block back to the pool. */
enum { CORDON_UNINITIALISED = 1, CORDON_RETURNABLE = 2 };

/* Variables are followed, and stack variables also preceded, by bytes that belong to no object. */
enum { CORDON_PAD_BEFORE = 16 };
/* Variables whose scopes never overlap may share a place. They then follow each other in their layout, with one offset, and
 * this far before it a uint32_t says which of them started its scope last, counting from 0. */
enum { CORDON_PAD_BEFORE_SHARED = 32 };
static inline uint64_t cordon_padded_bytes(uint64_t bytes) {
    if (bytes > 4 && bytes <= 16) return 32; /* As far as AddressSanitizer looks. */
    uint64_t pad = bytes <= 4 ? 16 : bytes < 1792 ? 32 + bytes / 8 : 256;
    return (bytes + pad + CORDON_GRANULE - 1) / CORDON_GRANULE * CORDON_GRANULE;
}

/* The room for the values that a running function hands to its checked copy. */
enum { CORDON_RESUME_BYTES = 4096 };

/* The address mask of a function's variables has these bits, which are too low to affect the shadow's address. */
enum {
    /* Without it, a function whose variables are all small puts none on record. */
    CORDON_RECORDS_VARIABLES = 1,
    /* The function says where its variables' scopes end. */
    CORDON_FOLLOWS_SCOPES = 2,
};

/* No program maps memory below this address. */
enum { CORDON_NULL_BYTES = 65536 };

/* A function's variables share one piece of its frame. Its layout lists them in order of address, and ends with a
 * key of zero. A variable whose size is not constant has a layout to itself. */
struct cordon_variable {
    uint64_t key;
    uint32_t offset, bytes;
};
#define CORDON_VARIABLE_SIZE UINT32_MAX
/* An array that has moved to where it can grow by this much has a layout to itself. The `bytes` at that layout's end
 * are not zero, and the layout of the grown array follows. */
enum { CORDON_ROOM_BYTES = 32 << 10 };
/* The `offset` at that layout's end has these. A variable that shares its place may move even if it is no array. */
enum { CORDON_SHARES_PLACE = 1, CORDON_NEEDS_NO_ROOM = 2 };
/* The `offset` at any layout's end can also say which of its first variables are arrays, however small. It is then no
 * multiple of CORDON_GRANULE, and so never a variable's. */
static inline uint32_t cordon_array_trait(uint64_t number) { return number < 29 ? 8U << number | 4 : 0; }
/* Only this many of a layout's first variables have their scopes followed. */
enum { CORDON_SCOPES_MAX = 64 };

/* The place in the machine code where a checked access begins. Merged sites have a record each. */
struct __attribute__((packed)) cordon_access {
    int32_t distance; /* From this record. */
    uint64_t key;     /* It is 0 at the start of a function, and may have the bits below. */
};
/* No checked call is made from here up to the next record, so a crash in another function is not this access's. */
#define CORDON_ACCESS_IS_NO_CALL (1UL << 62)
/* The record only ends the reach of the one before, and gives way to any other at its place. */
#define CORDON_ACCESS_ENDS (1UL << 63)

enum cordon_site_flag {
    CORDON_SITE_WRITES = 1,
    /* Correct string routines load whole words past the end, so a plain load is judged by its first byte. */
    CORDON_SITE_FIRST_BYTE = 2,
    /* The optimiser merged this access with the one that the next record names. */
    CORDON_SITE_MERGED = 4,
    /* The record needs no other object's bounds: it is a variable, a division, or an access to a known variable. */
    CORDON_SITE_STATIC = 8,
    /* The record is a variable whose address other code may have. */
    CORDON_SITE_ESCAPES = 16,
    /* The record comes before those of a function's accesses, and its key is a hash of the function's name. */
    CORDON_SITE_FUNCTION = 32,
    /* The record is a variable in a function's frame. With the first, only that function and the C library can use it. With
     * the second, other code may. */
    CORDON_SITE_STAYS = 64,
    CORDON_SITE_IS_LENT = 128,
    /* The read gives a pointer or an index, or what it gives is only compared, or stored back where it was. */
    CORDON_SITE_STEERS = 256,
    /* The call copies the block that it frees. */
    CORDON_SITE_MOVES = 512,
    /* The read's function does nothing but free the block that it reads, or is named "...free" and reads a pointer. */
    CORDON_SITE_FREES = 1024,
    /* Clean-up reads a pointer here, and only takes other pointers from the array that it leads to. */
    CORDON_SITE_EMPTIES = 2048,
    /* The access's base is its function's first parameter. Each higher bit is for the next. */
    CORDON_SITE_PARAMETER = 4096,
};
enum { CORDON_PARAMETERS_MAX = 4 };

/* One check, or one variable, in one function's machine code. */
struct cordon_site {
    uint64_t key;
    uint32_t bytes : 8;     /* The size of the access, if that is constant and small. */
    uint32_t group : 24;    /* An index into the unit's `address_masks`. */
    uint16_t element_bytes; /* The size of the elements that it indexes, or 0. */
    uint16_t flags;
};

struct cordon_global {
    const char *start;
    uint64_t bytes, padded_bytes;
    uint64_t key;
};

struct cordon_unit {
    uint32_t first_origin; /* Set by the runtime, and already shifted by CORDON_ORIGIN_SHIFT. */
    uint32_t origin_count, site_count, group_count, global_count;
    struct cordon_unit *next;
    const uint64_t *origins; /* The keys of the calls that may allocate. */
    const struct cordon_site *sites;
    const uint16_t *short_keys; /* The low bits of each site's key, which spare arming from reading the records. */
    /* A few neighbouring checks form a group. They mask each address with the group's word before they read its
     * shadow. The word is zero if a signature names one of them. Every access then looks like one through a null
     * pointer, and so gets a closer look. */
    volatile uint64_t *address_masks;
    const struct cordon_global *globals;
    /* While this is nonzero, functions run their checked copies. The units of one ELF file share it. */
    volatile uint8_t *armed;
    /* These are the whole ELF file's. */
    const struct cordon_access *accesses_start, *accesses_end;
};

#endif
