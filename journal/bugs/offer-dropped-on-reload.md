# Agents that started one after another each kept their own copy of the code cache

Ids: agent-41. Fixed.

**How it showed.** 100 hosts of one machine were started 0.1 s apart, with a signature in their logs. They held over 40 [copies in memory](mapped-module.md) of one snapshot, and over a dozen of some other files. With a large server that could use up the machine's memory.

**Cause.** Such an agent loads a module as it starts, and again when the protocol asks. The second program replaced the first, whose descriptors the notes named, so the next agent found nothing to share.

**Fix.** The second load still checks the module's file, but the first program stays.

**Test.** `a_module_that_is_loaded_again_keeps_the_copies_that_it_has_offered` in `crates/daemon/agent/src/guard/programs.rs`. The same 100 hosts now hold one copy of each file.

**Cost.** None.
