/* See kept.c. */
#ifndef CORDON_KEPT_H
#define CORDON_KEPT_H

#include <stdbool.h>
#include <sys/stat.h>

#include "cordon_shared.h"

enum { FIRST = CORDON_TABLE_DESCRIPTOR, MAILBOX = FIRST + 1, LAST = CORDON_SPARE_DESCRIPTOR };

#pragma GCC visibility push(hidden)

/* Notes which file the table's or the mailbox's descriptor is, and keeps it open from now on. */
void cordon_keep(int descriptor);
void cordon_keep_instead(int descriptor, int file);
/* The same for the table, which is at its own descriptor or the spare one, and will be at both. */
void cordon_keep_table(int descriptor);
bool cordon_is_kept_file(int descriptor, const struct stat *file);
void cordon_set_inherited(int descriptor, bool is_inherited);
/* Copies `file` to `descriptor`, unless that is in use. */
bool cordon_copy_if_free(long file, int descriptor);

#pragma GCC visibility pop
#endif
