/* Bit-fields that clang stores in an odd number of bytes, at the end of their object. */
struct client { int fd; unsigned char kind; unsigned readable : 1, writable : 1, refs : 20; };
#define PACKED(name, bits) struct __attribute__((packed)) name { unsigned __int128 value : bits; };
PACKED(three, 24) PACKED(five, 40) PACKED(six, 48) PACKED(seven, 56) PACKED(nine, 72) PACKED(fifteen, 120)
static struct six global;

#define ON_HEAP(name) struct name *it = calloc(1, sizeof *it); it->value = *text, CHECK(it->value == 'q')

static void run(int line, char *text) {
    switch (line) {
    FOLLOWS(struct client *c = calloc(1, sizeof *c); c->readable = 1, sink = c->refs)
    FOLLOWS(ON_HEAP(three))
    FOLLOWS(ON_HEAP(five))
    FOLLOWS(ON_HEAP(six))
    FOLLOWS(ON_HEAP(seven))
    FOLLOWS(ON_HEAP(nine))
    FOLLOWS(ON_HEAP(fifteen))
    FOLLOWS(struct six local; local.value = *text, sink = local.value)
    FOLLOWS(global.value = *text, sink = global.value)
    }
}
