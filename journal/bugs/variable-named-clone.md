# A library's variable named `clone` crashes the program

Ids: cc-140. Open.

**Found by** an independent test of [the fix for forks with no handlers](rewind-after-a-bare-fork.md). It is a regression since commit 485952e9.

**How it shows.** A shared library has a global `int clone`. A program that `cordon cc` built crashes at the library's first store to it, with no signature. A library's function of that name works.

**Cause.** The program now exports a wrapper of `clone`, from `mappings.c`, so the loader binds the library's variable to that code. Neither C nor POSIX reserves the name.

**Test.** `testing/known-bugs/run cc-140` is an expected failure.
