# A program's own `dprintf` got a legitimate request signed

Ids: public-13. Fixed.

An independent test that recreated other projects' bug reports found it. The program had a `dprintf(format, ...)` of its own. The check took a client's text for the format, and followed a number as a string.

**Cause.** A rule applied if the name matched, and if the few arguments that it uses were of the right kinds.

**Fix.** For each name that ISO C leaves to programs, `pass/prototypes.cpp` has the library's whole list of parameters, and no rule applies to a call with another. A function with the same name and the same list, such as a program's own `strlcpy`, is still taken to do the same job, which keeps its bugs' names.

**Test.** `an_own_dprintf` in `crates/native/compiler/tests/programs/ordinary.cpp`.
