/* Byte order and the text of network addresses. There is no network. */
#include <cordon.h>
#include <arpa/inet.h>
#include <ctype.h>
#include <errno.h>
#include <netdb.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

uint16_t(htons)(uint16_t n) { return __builtin_bswap16(n); }
uint16_t(ntohs)(uint16_t n) { return __builtin_bswap16(n); }
uint32_t(htonl)(uint32_t n) { return __builtin_bswap32(n); }
uint32_t(ntohl)(uint32_t n) { return __builtin_bswap32(n); }

static int read_v4(const char *s, uint8_t *to) {
    for (int i = 0; i < 4; i++) {
        if (!isdigit(*s) || (*s == '0' && isdigit(s[1]))) return 0;
        unsigned long part = strtoul(s, (char **)&s, 10);
        if (part > 255 || *s++ != (i < 3 ? '.' : 0)) return 0;
        to[i] = part;
    }
    return 1;
}

static int read_v6(const char *s, uint8_t *to) {
    int n = 0, gap = -1;
    if (*s == ':' && *++s != ':') return 0;
    while (*s) {
        if (*s == ':') {
            if (gap >= 0) return 0;
            gap = n, s++;
            continue;
        }
        size_t digits = strspn(s, "0123456789abcdefABCDEF");
        if (s[digits] == '.' && n <= 12 && read_v4(s, to + n)) {
            n += 4;
            break;
        }
        if (!digits || digits > 4 || n == 16 || (s[digits] && (s[digits] != ':' || !s[digits + 1]))) return 0;
        unsigned group = strtoul(s, 0, 16);
        to[n++] = group >> 8, to[n++] = group;
        s += digits + (s[digits] != 0);
    }
    if (gap < 0 || n == 16) return gap < 0 && n == 16;
    memmove(to + 16 - (n - gap), to + gap, n - gap);
    memset(to + gap, 0, 16 - n);
    return 1;
}

int inet_pton(int family, const char *text, void *to) {
    uint8_t address[16];
    if (family != AF_INET && family != AF_INET6) return errno = EAFNOSUPPORT, -1;
    if (!(family == AF_INET ? read_v4(text, address) : read_v6(text, address))) return 0;
    return memcpy(to, address, family == AF_INET ? 4 : 16), 1;
}

/* Parses the older form of an address: one to four numbers in any base, of which the last fills the
 * remaining bytes. */
int inet_aton(const char *s, struct in_addr *to) {
    for (uint32_t address = 0, left = 32; isdigit(*s); left -= 8, s++) {
        unsigned long part = strtoul(s, (char **)&s, 0);
        if (*s == '.' && left > 8 && part < 256) {
            address |= part << (left - 8);
            continue;
        }
        if (part >> left || (*s && !isspace(*s))) return 0;
        if (to) to->s_addr = htonl(address | part);
        return 1;
    }
    return 0;
}
in_addr_t inet_addr(const char *text) {
    struct in_addr address;
    return inet_aton(text, &address) ? address.s_addr : INADDR_NONE;
}

static void write_v4(const uint8_t *b, char *to) { sprintf(to, "%u.%u.%u.%u", b[0], b[1], b[2], b[3]); }

static void write_v6(const uint16_t *groups, char *to) {
    int gap = -1, longest = 1;
    for (int i = 0, run = 0; i < 8; i++)
        if ((run = groups[i] ? 0 : run + 1) > longest) longest = run, gap = i - run + 1;
    if (!gap && (longest == 6 || (longest == 5 && groups[5] == 0xffff)))
        return write_v4((const uint8_t *)(groups + 6), stpcpy(to, longest == 6 ? "::" : "::ffff:"));
    for (int i = 0; i < 8; i++)
        if (i == gap) to += sprintf(to, "::"), i += longest - 1;
        else to += sprintf(to, i && i != gap + longest ? ":%x" : "%x", ntohs(groups[i]));
}

const char *inet_ntop(int family, const void *address, char *to, socklen_t size) {
    char text[INET6_ADDRSTRLEN];
    if (family != AF_INET && family != AF_INET6) return errno = EAFNOSUPPORT, NULL;
    if (family == AF_INET) write_v4(address, text);
    else write_v6(address, text);
    return strlen(text) < size ? strcpy(to, text) : (errno = ENOSPC, NULL);
}
char *inet_ntoa(struct in_addr address) {
    static char shared[INET_ADDRSTRLEN];
    return (char *)inet_ntop(AF_INET, &address, shared, sizeof shared);
}

union address { struct sockaddr_in v4; struct sockaddr_in6 v6; };

/* Returns 0, or an error of getaddrinfo. There is no name service, so the host must be a number or
 * localhost. */
static int read_host(const char *host, const struct addrinfo *hints, union address *to) {
    int is_numeric = hints->ai_flags & AI_NUMERICHOST, wants_v6 = hints->ai_family == AF_INET6;
    if (!host && hints->ai_flags & AI_PASSIVE) host = wants_v6 ? "::" : "0.0.0.0";
    if (!host || (!is_numeric && !strcmp(host, "localhost"))) host = wants_v6 ? "::1" : "127.0.0.1";
    if (!strpbrk(host, " \t\n\v\f\r") && inet_aton(host, &to->v4.sin_addr)) to->v4.sin_family = AF_INET;
    else if (inet_pton(AF_INET6, host, &to->v6.sin6_addr)) to->v6.sin6_family = AF_INET6;
    else if (is_numeric && !(strchr(host, '%') && strchr(host, ':'))) return EAI_NONAME;
    else cordon_diverge("looking up a host's name");
    if (!hints->ai_family || hints->ai_family == to->v4.sin_family) return 0;
    if (wants_v6 ? hints->ai_flags & AI_V4MAPPED : IN6_IS_ADDR_V4MAPPED(&to->v6.sin6_addr))
        cordon_diverge("getaddrinfo of a mapped address");
    return EAI_ADDRFAMILY;
}

int getaddrinfo(const char *host, const char *port, const struct addrinfo *hints, struct addrinfo **found) {
    static const int types[][2] = {{SOCK_STREAM, IPPROTO_TCP}, {SOCK_DGRAM, IPPROTO_UDP}, {SOCK_RAW, 0}};
    struct addrinfo wanted = hints ? *hints : (struct addrinfo){0}, **last = found;
    char *end = "";
    unsigned long number = port ? strtoul(port, &end, 10) : 0;
    if (!host && !port) return EAI_NONAME;
    if (!host && wanted.ai_flags & AI_CANONNAME) return EAI_BADFLAGS;
    if (*end && wanted.ai_flags & AI_NUMERICSERV) return EAI_NONAME;
    if (*end || number > UINT16_MAX) cordon_diverge("looking up a service's name");
    union address address;
    int error = read_host(host, &wanted, memset(&address, 0, sizeof address));
    if (error) return error;
    address.v4.sin_port = htons(number);
    for (int i = 0; i < 3; i++) {
        if ((wanted.ai_socktype && wanted.ai_socktype != types[i][0]) || (wanted.ai_protocol && wanted.ai_protocol != types[i][1])) continue;
        struct addrinfo *next = *last = malloc(sizeof wanted + sizeof address);
        int family = address.v4.sin_family, is_named = last == found && wanted.ai_flags & AI_CANONNAME;
        *next = (struct addrinfo){wanted.ai_flags, family, types[i][0], types[i][1], family == AF_INET ? sizeof address.v4 : sizeof address.v6,
                                  memcpy(next + 1, &address, sizeof address), is_named ? strdup(host) : 0};
        last = &next->ai_next;
    }
    if (last == found) cordon_diverge("getaddrinfo for that type of socket");
    return 0;
}

void freeaddrinfo(struct addrinfo *found) {
    for (struct addrinfo *next; found; found = next) next = found->ai_next, free(found->ai_canonname), free(found);
}

const char *gai_strerror(int error) {
    switch (error) {
    case EAI_NONAME: return "Name or service not known";
    case EAI_BADFLAGS: return "Bad value for ai_flags";
    case EAI_ADDRFAMILY: return "Address family for hostname not supported";
    default: cordon_unsupported();
    }
}
