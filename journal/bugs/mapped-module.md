# The guard went on reading a module from `data` after it had checked it

Ids: agent-4. Fixed.

**How it showed.** After 8 KB of `data/modules/DIGEST.module` were zeroed in place, a confirmed attack got a plain `allow`. Writing the same bytes over the module or the roster, as `cp` does, killed the agent with SIGBUS.

**Cause.** Both files were checked once and stayed mapped, and the guard read the module again for every fault's name.

**Fix.** A module and the roster are copied into the code cache under their hash, and the copy is what is checked and used. The operator's commands read the roster into memory.

At first the agent mapped the cache's files, so a read error on one of their pages still killed it with SIGBUS. It now maps sealed copies in memory (memfds), which can neither fail nor change.
A copy for each agent would not do for a lab with thousands of them. So the agent that makes one notes its process id and descriptor in a `.offer` file, and others open it through `/proc` and check its hash.
Locking the files' pages would have shared them too, but needs a privilege, and does not survive a file being cut short.

**Test.** `testing/known-bugs/run agent-4`, and the tests in `crates/sandbox/src/replay/cache.rs`.
Also `a_loaded_program_does_not_change_with_its_module_s_file` in `crates/sandbox/tests/building.rs`, and `an_agent_survives_its_roster_being_rewritten` in `crates/tools/cordon/tests/holding.rs`.

**Cost.** Each machine holds the cache's live files in memory that can be swapped but not dropped, which is hundreds of megabytes for a large server. Each file is hashed once more when a copy is shared, and each module and the roster keep a descriptor open.
In a lab of 300 hosts all shared the same copies, and each host's own memory stayed at 1.41 MB.
Once the agent that made a copy has gone, the next to start makes another. Agents share nothing if they cannot write to the cache, or cannot see each other in `/proc`.

**An agent that [may not make the copy](no-copy-in-memory.md)** went on mapping the file itself. It now reads the file into memory of its own.
[`mapped_code_cache_fails.py`](../../testing/known-bugs/cases/disks/mapped_code_cache_fails.py) shows that, with a limit on the size of files.
