// A name service over UDP. A datagram's first byte is its kind. It has four planted bugs.
#include <arpa/inet.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

struct record { uint32_t serial; char padding[252]; };

static unsigned long counts[256];
static uint64_t *zones;

// Planted: the reply is as long as the sender says.
static size_t echo(const uint8_t *body, size_t size, char *reply) {
  if (size < 1) return 0;
  memcpy(reply, body + 1, body[0]);
  return body[0];
}

// Planted: each label is checked, but not the whole name.
static size_t lookup(const uint8_t *body, size_t size, char *reply) {
  char name[64];
  size_t length = 0;
  for (size_t at = 0; at < size && body[at] < 32 && at + body[at] < size; at += body[at] + 1) {
    for (int i = 1; i <= body[at]; i++) name[length++] = (char)(body[at + i] | 0x20);
    name[length++] = '.';
  }
  return snprintf(reply, 512, "%.*s", (int)length, name);
}

// Planted: the size wraps at 16 bits.
static size_t transfer(const uint8_t *body, size_t size, char *reply) {
  uint16_t bytes = size * sizeof(struct record);
  struct record *records = malloc(bytes);
  for (size_t at = 0; at < size; at++) records[at].serial = body[at];
  uint32_t sum = 0;
  for (size_t at = 0; at < size; at++) sum += records[at].serial * at;
  free(records);
  return sprintf(reply, "%u", sum);
}

// Planted: the index is signed, and the table was made at start-up.
static size_t touch(const uint8_t *body, size_t size, char *reply) {
  if (size < 2 || (int8_t)body[0] >= 32) return 0;
  zones[(int8_t)body[0]] = body[1];
  return sprintf(reply, "%lu", zones[body[0] % 32]);
}

int main(int argc, char **argv) {
  struct sockaddr_in address = {.sin_family = AF_INET, .sin_port = htons(atoi(argv[argc - 1])), .sin_addr = {htonl(INADDR_LOOPBACK)}};
  int fd = socket(AF_INET, SOCK_DGRAM, 0);
  if (bind(fd, (struct sockaddr *)&address, sizeof address)) return perror("bind"), 1;
  zones = calloc(32, sizeof *zones);
  for (;;) {
    uint8_t packet[1500];
    char reply[512];
    socklen_t address_size = sizeof address;
    ssize_t got = recvfrom(fd, packet, sizeof packet, 0, (struct sockaddr *)&address, &address_size);
    if (got < 2) continue;
    size_t size = got - 1, length = 0;
    uint8_t *body = memcpy(malloc(size), packet + 1, size);
    switch (packet[0]) {
    case 'E': length = echo(body, size, reply); break;
    case 'L': length = lookup(body, size, reply); break;
    case 'T': length = transfer(body, size, reply); break;
    case 'Z': length = touch(body, size, reply); break;
    case 'C': length = sprintf(reply, "%lu", ++counts[body[size - 1]]); break;
    }
    free(body);
    reply[length] = '\n';
    sendto(fd, reply, length + 1, 0, (struct sockaddr *)&address, address_size);
  }
}
