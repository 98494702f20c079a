# The guard went on reading a module from `data` after it had checked it

Ids: agent-4. Partly fixed.

**How it showed.** After 8 KB of `data/modules/DIGEST.module` were zeroed in place, a confirmed attack got a plain `allow`. Writing the same bytes over the module or the roster, as `cp` does, killed the agent with SIGBUS.

**Cause.** Both files were checked once and stayed mapped, and the guard read the module again for every fault's name.

**Fix.** The agent maps only files in its code cache, which is trusted already. A module and the roster are copied there under their hash, and the copy is what is checked and used.
If the cache cannot be written, the copy is kept in memory. The operator's commands read the roster into memory.

**Test.** `a_loaded_program_does_not_change_with_its_module_s_file` in `crates/sandbox/tests/building.rs`, and `an_agent_survives_its_roster_being_rewritten` in `crates/tools/cordon/tests/holding.rs`.

**Cost.** One more copy of each live module and of the roster on each machine, and each is hashed twice when it is loaded.

**What stays open.** The files in the code cache are still mapped, so a read error on one of their pages kills the agent with SIGBUS. That breaks promise D35, by which a host with a failing disk goes on guarding.
No fix was tried. Reading them into memory would cost each agent its own copy, and the agent's own program is mapped in the same way.
[`unreadable_code_cache.py`](../testing/known-bugs/cases/unreadable_code_cache.py) is expected to fail. It cuts the files short, which gives the same signal. A real read error was not tried.
