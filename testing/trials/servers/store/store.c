// A key-value store: one epoll loop, a hash table, and a pool for each request. It has five planted bugs.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <errno.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <unistd.h>

struct item { struct item *next; char *key, *value; size_t length, capacity; };
struct client { int fd; size_t used; struct item *cursor; char input[4096]; };
struct pool { char *memory; size_t used; void *blocks[8]; int count; };

static struct item *buckets[256];
static long votes[16];

__attribute__((noinline)) void *pool_alloc(struct pool *pool, size_t size) {
#if __has_feature(address_sanitizer)
  return pool->blocks[pool->count++] = malloc(size);
#else
  void *block = pool->memory + pool->used;
  pool->used += (size + 15) & ~(size_t)15;
  return block;
#endif
}

static void pool_reset(struct pool *pool) {
  while (pool->count) free(pool->blocks[--pool->count]);
  pool->used = 0;
}

static struct item **find(const char *key) {
  unsigned hash = 5381;
  for (const char *at = key; *at; at++) hash = hash * 33 + (unsigned char)*at;
  struct item **link = &buckets[hash % 256];
  while (*link && strcmp((*link)->key, key) != 0) link = &(*link)->next;
  return link;
}

static void erase(const char *key) {
  struct item **link = find(key), *item = *link;
  if (!item) return;
  *link = item->next;
  free(item->key);
  free(item->value);
  free(item);
}

static void set(const char *key, const char *value) {
  struct item **link = find(key);
  if (!*link) {
    *link = calloc(1, sizeof **link);
    (*link)->key = strdup(key);
  }
  struct item *item = *link;
  free(item->value);
  item->length = strlen(value);
  item->capacity = item->length + 16;
  item->value = malloc(item->capacity);
  memcpy(item->value, value, item->length + 1);
}

// Planted: doubling once is not enough for a long suffix.
static void append(struct item *item, const char *suffix) {
  size_t more = strlen(suffix);
  if (item->length + more >= item->capacity) item->value = realloc(item->value, item->capacity *= 2);
  memcpy(item->value + item->length, suffix, more + 1);
  item->length += more;
}

// Planted: a backslash is escaped, but only quotes are counted.
static char *escape(struct pool *pool, const char *text) {
  size_t size = 1;
  for (const char *at = text; *at; at++) size += *at == '"' ? 2 : 1;
  char *escaped = pool_alloc(pool, size), *out = escaped;
  for (; *text; text++) {
    if (*text == '"' || *text == '\\') *out++ = '\\';
    *out++ = *text;
  }
  *out = 0;
  return escaped;
}

// Planted: if both keys are the same, the value is freed twice.
static void move(struct item *from, struct item *to) {
  char *value = from->value;
  free(to->value);
  to->length = from->length;
  to->capacity = from->capacity;
  to->value = value;
  if (from != to) from->value = NULL;
  erase(from->key);
}

static const char *execute(struct client *client, struct pool *pool, char *line) {
  char *verb = strsep(&line, " "), *key = line ? strsep(&line, " ") : "", *rest = line ? line : "";
  char *number = pool_alloc(pool, 24);
  struct item *item = *find(key);
  if (!strcmp(verb, "SET")) return set(key, rest), "OK";
  if (!strcmp(verb, "GET")) return item ? item->value : "NONE";
  // Planted: a cursor on the deleted item is left behind.
  if (!strcmp(verb, "DEL")) return erase(key), "OK";
  if (!strcmp(verb, "SEEK")) return client->cursor = item, "OK";
  if (!strcmp(verb, "CLEAR") && client->cursor) return client->cursor->length = 0, "OK";
  if (!strcmp(verb, "APPEND") && item) return append(item, rest), "OK";
  if (!strcmp(verb, "QUOTE")) return escape(pool, rest);
  if (!strcmp(verb, "MOVE") && item && *find(rest)) return move(item, *find(rest)), "OK";
  // Planted: the limit is for a longer table.
  if (!strcmp(verb, "VOTE") && (unsigned)atoi(key) < 20) return votes[atoi(key)] += atoi(rest), "OK";
  if (!strcmp(verb, "VOTES") && (unsigned)atoi(key) < 16) return sprintf(number, "%ld", votes[atoi(key)]), number;
  if (!strcmp(verb, "COUNT")) {
    sprintf(number, "%ld", (item ? atol(item->value) : 0) + 1);
    return set(key, number), number;
  }
  return "ERROR";
}

static int serve(struct client *client, struct pool *pool) {
  ssize_t got = read(client->fd, client->input + client->used, sizeof client->input - client->used);
  if (got <= 0) return got < 0 && errno == EINTR;
  client->used += got;
  char *line = client->input, *end;
  while ((end = memchr(line, '\n', client->input + client->used - line))) {
    *end = 0;
    const char *reply = execute(client, pool, line);
    size_t length = strlen(reply);
    char *out = pool_alloc(pool, length + 1);
    memcpy(out, reply, length);
    out[length] = '\n';
    ssize_t sent = write(client->fd, out, length + 1);
    pool_reset(pool);
    if (sent < 0) return 0;
    line = end + 1;
  }
  client->used -= line - client->input;
  memmove(client->input, line, client->used);
  return 1;
}

int main(int argc, char **argv) {
  signal(SIGPIPE, SIG_IGN);
  struct sockaddr_in address = {.sin_family = AF_INET, .sin_port = htons(atoi(argv[argc - 1])), .sin_addr = {htonl(INADDR_LOOPBACK)}};
  int listener = socket(AF_INET, SOCK_STREAM, 0), on = 1, poller = epoll_create1(0);
  setsockopt(listener, SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
  if (bind(listener, (struct sockaddr *)&address, sizeof address) || listen(listener, 64)) return perror("listen"), 1;
  epoll_ctl(poller, EPOLL_CTL_ADD, listener, &(struct epoll_event){.events = EPOLLIN});
  struct pool pool = {.memory = malloc(1 << 20)};
  for (;;) {
    struct epoll_event events[16];
    int count = epoll_wait(poller, events, 16, 1000);
    for (int i = 0; i < count; i++) {
      struct client *client = events[i].data.ptr;
      if (!client) {
        client = calloc(1, sizeof *client);
        client->fd = accept(listener, NULL, NULL);
        epoll_ctl(poller, EPOLL_CTL_ADD, client->fd, &(struct epoll_event){.events = EPOLLIN, .data.ptr = client});
      } else if (!serve(client, &pool)) {
        close(client->fd);
        free(client);
      }
    }
  }
}
