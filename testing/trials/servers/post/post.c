// A mail drop: workers that are forked in advance, with stdio on their sockets. It has five planted bugs.
#include <arpa/inet.h>
#include <ctype.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/wait.h>
#include <unistd.h>

static char recipients[128];

// Planted: the format has no width.
static void hello(FILE *out, const char *text) {
  char host[40] = "";
  sscanf(text, "%s", host);
  fprintf(out, "250 %s\n", host);
}

// Planted: the size allows for a number of three digits.
static void from(FILE *out, const char *text) {
  char *end;
  long priority = strtol(text, &end, 10);
  char *header = malloc(strlen(end) + sizeof "From: (999)");
  sprintf(header, "From:%s (%ld)", end, priority);
  fprintf(out, "250 %s\n", header);
  free(header);
}

// Planted: each recipient is checked, but not their sum.
static void recipient(FILE *out, const char *text) {
  if (strlen(text) < 60) strcat(recipients, text);
  fprintf(out, "250 %zu\n", strlen(recipients));
}

// Planted: the body may be longer than its buffer.
static void data(FILE *in, FILE *out, const char *text) {
  size_t length = strtoul(text, NULL, 10) % 1024;
  unsigned char *body = malloc(256);
  unsigned sum = 0;
  length = fread(body, 1, length, in);
  for (size_t at = 0; at < length && at < 256; at++) sum += body[at];
  fprintf(out, "250 %u\n", sum);
  free(body);
}

// Planted: if the subject has no letter, the full stop goes before the buffer.
static void subject(FILE *out, const char *text) {
  char *copy = strdup(text);
  long last = (long)strlen(copy) - 1;
  while (last >= 0 && !isalpha((unsigned char)copy[last])) copy[last--] = 0;
  copy[last] = '.';
  fprintf(out, "250 %s\n", copy);
  free(copy);
}

static void converse(int fd) {
  FILE *in = fdopen(fd, "r"), *out = fdopen(dup(fd), "w");
  char line[512];
  long count = 0;
  recipients[0] = 0;
  while (fgets(line, sizeof line, in)) {
    line[strcspn(line, "\r\n")] = 0;
    if (!strncmp(line, "HELO ", 5)) hello(out, line + 5);
    else if (!strncmp(line, "FROM ", 5)) from(out, line + 5);
    else if (!strncmp(line, "RCPT ", 5)) recipient(out, line + 5);
    else if (!strncmp(line, "DATA ", 5)) data(in, out, line + 5);
    else if (!strncmp(line, "SUBJ ", 5)) subject(out, line + 5);
    else if (!strncmp(line, "COUNT", 5)) fprintf(out, "%ld\n", ++count);
    else fputs("500\n", out);
    if (fflush(out)) break;
  }
  fclose(in);
  fclose(out);
}

int main(int argc, char **argv) {
  signal(SIGPIPE, SIG_IGN);
  struct sockaddr_in address = {.sin_family = AF_INET, .sin_port = htons(atoi(argv[argc - 1])), .sin_addr = {htonl(INADDR_LOOPBACK)}};
  int listener = socket(AF_INET, SOCK_STREAM, 0), on = 1;
  setsockopt(listener, SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
  if (bind(listener, (struct sockaddr *)&address, sizeof address) || listen(listener, 64)) return perror("listen"), 1;
  for (int workers = 0;; workers++) {
    if (workers >= 4 && wait(NULL) > 0) fputs("a worker ended\n", stderr);
    if (fork() != 0) continue;
    for (;;) {
      int fd = accept(listener, NULL, NULL);
      if (fd >= 0) converse(fd);
    }
  }
}
