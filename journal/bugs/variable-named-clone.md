# A library's variable named `clone` crashes the program

Ids: cc-140. Fixed.

**Found by** an independent test of [the fix for forks with no handlers](rewind-after-a-bare-fork.md). It is a regression since commit 485952e9.

**How it shows.** A shared library has a global `int clone`. A program that `cordon cc` built crashes at the library's first store to it, with no signature. A library's function of that name works.

**Cause.** The program now exports a wrapper of `clone`, from `mappings.c`, so the loader binds the library's variable to that code. Neither C nor POSIX reserves the name.

**Fix.** Every wrapper had this fault, such as `select` and `prctl`. `cordon cc` now lists the variables of the shared libraries that it links, and makes a wrapper of the same name local to the runtime. A library that is loaded later comes after the C library, and crashes a plain build too. Hiding `clone` in every program would have missed a library's forks. Each link of a program runs `nm` twice more.

**Test.** `testing/known-bugs/run cc-140`, and `a_librarys_variable_may_have_the_name_of_a_wrapper` in `crates/native/compiler/tests/compiler/builds.rs`.
