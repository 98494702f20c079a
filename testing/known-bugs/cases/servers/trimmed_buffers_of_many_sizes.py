"""Buffers that `realloc` has trimmed keep their memory, even in a dormant program.

Trigger: the program fills 3,000 buffers of 16 KB to 4 MB, and trims each to 100 bytes.
Control: its plain build stays small, and so does this one if all buffers have one size.
Before the fix: it took about 1 GB.
"""

import subprocess

from rig.program import WORK, cordon
from rig.verdict import expect, fixed_bug

SOURCE = r"""
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>
void *volatile kept;
int main(int count, char **words) {
    for (int left = 3000; left; left--) {
        size_t bytes = count > 1 ? (16384 + rand() % 16384) << left % 8 : 1 << 20;
        kept = memset(malloc(bytes), 1, bytes);
        kept = realloc(kept, 100);
    }
    struct rusage usage;
    getrusage(RUSAGE_SELF, &usage);
    printf("%ld", usage.ru_maxrss >> 10);
}
"""


def is_small(program, *words):
    return int(subprocess.check_output([WORK / program, *words])) < 200


@fixed_bug("cc-131")
def case():
    (WORK / "cache.c").write_text(SOURCE)
    subprocess.run(["clang-19", "-O2", "cache.c", "-o", "plain"], cwd=WORK, check=True)
    cordon("cc", "-O2", "cache.c", "-o", "checked", cwd=WORK)
    assert is_small("plain", "mixed") and is_small("checked")
    expect(is_small("checked", "mixed"), "the program takes under 200 MB")
