/* A mail gateway that reads a message's headers. It has four planted bugs, each marked BUG. */
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <strings.h>

struct recipient { struct recipient *next; size_t length; };
struct message { struct recipient *recipients, *latest; size_t weight; };

static volatile size_t result;

/* BUG long-header: nothing bounds the subject. A plain byte, an escape or the final NUL overruns. */
static void read_subject(struct message *message, const char *p, const char *end) {
    char subject[256];
    size_t n = 0;
    for (; p < end; p++) {
        if (*p == '_') subject[n++] = ' ';
        else if (*p == '=' && end - p > 2) subject[n++] = p[1] ^ p[2], p += 2;
        else subject[n++] = *p;
    }
    subject[n] = 0;
    message->weight += strlen(subject);
}

/* BUG quoted-boundary: the block leaves no room for the NUL when the boundary is quoted. */
static void read_boundary(struct message *message, const char *p, const char *end) {
    int quoted = end - p > 2 && *p == '"' && end[-1] == '"';
    p += quoted, end -= quoted;
    char *boundary = malloc(end - p + !quoted);
    memcpy(boundary, p, end - p);
    boundary[end - p] = 0;
    message->weight += strcspn(boundary, ";");
    free(boundary);
}

static void add_recipient(struct message *message, size_t length) {
    struct recipient *recipient = malloc(sizeof *recipient);
    *recipient = (struct recipient){message->recipients, length};
    message->recipients = message->latest = recipient;
}

/* BUG stale-recipient: `latest` still points at what was freed. */
static void forget_recipients(struct message *message) {
    while (message->recipients) {
        struct recipient *next = message->recipients->next;
        free(message->recipients);
        message->recipients = next;
    }
}

/* BUG short-body: the declared length is trusted. */
static void weigh_body(struct message *message, const char *body, size_t declared) {
    for (size_t i = 0; i < declared; i++)
        if (body[i] == '\n') message->weight++;
}

static int is(const char **line, const char *end, const char *name) {
    size_t n = strlen(name);
    if ((size_t)(end - *line) < n || (**line | 32) != (*name | 32) || strncasecmp(*line, name, n)) return 0;
    *line += n;
    return 1;
}

int LLVMFuzzerTestOneInput(const uint8_t *data, size_t size) {
    struct message message = {0};
    const char *p = (const char *)data, *stop = p + size, *end;
    size_t declared = 0;
    for (; (end = memchr(p, '\n', stop - p)) && end != p; p = end + 1) {
        if (is(&p, end, "Subject: ")) read_subject(&message, p, end);
        else if (is(&p, end, "Boundary: ")) read_boundary(&message, p, end);
        else if (is(&p, end, "To: ")) add_recipient(&message, end - p);
        else if (is(&p, end, "Resent-From: ")) forget_recipients(&message);
        else if (is(&p, end, "Notify: ") && message.latest) message.weight += message.latest->length;
        else if (is(&p, end, "Content-Length: ") && p < end && *p >= '0' && *p <= '9') declared = (uint16_t)atoi(p);
    }
    if (end) weigh_body(&message, end + 1, declared);
    forget_recipients(&message);
    result = message.weight;
    return 0;
}
