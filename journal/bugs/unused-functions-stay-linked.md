# `--gc-sections` dropped no function

Ids: cc-49. Partly fixed.

An independent test of real servers and their clients found it. A link fails if an unused function calls an absent one.

**Cause.** All of a file's functions share one section, by whose bounds the undo log knows compiled code.

**Fix.** With `-ffunction-sections`, each function has a section group of its own, which is all that lld needs. GNU ld keeps every section whose bounds it must define, so `cordon cc` wraps those symbols and defines them by the sections' addresses.

With `-fdata-sections`, a global that holds addresses has its record in a section that the linker keeps only with that global. The unit's own list had kept every unused table, and all that it named.

**Failed attempts.** With GNU ld 2.40, `-z start-stop-gc` still kept the function. So did defining the bounds under their own names, which also gave warnings.

**What is left.** A shared library still names all that its unused functions call, so with `-z defs` its link fails with the absent function's name. GNU ld drops no function there: the bounds can be defined by address only for sections that surely exist, and a library has no runtime to supply them. lld drops them, but keeps the constructor that looks up each callee.

**Test.** `the_linker_drops_an_unused_function`, `the_linker_drops_an_unused_table_and_the_others_stay_checked` and `collecting_sections_loses_no_fault_and_none_of_the_programs_tables` in `crates/native/compiler/tests/compiler/builds.rs`. The rest is `gnu_ld_drops_a_librarys_unused_function` in `compiler/known_bugs.rs`, which is expected to fail.
