# One of PostgreSQL's files took a quarter of an hour to compile

Ids: cc-261. Fixed.

**Found by** an independent test of the compiler, and again by building PostgreSQL 15 for its own tests.

**How it showed.** `pg_dump.c` took about 13 minutes and 2 GB on a busy machine. Its `main` had grown to two million lines of intermediate code.

**Cause.** At each call that may wait, a function hands its live values to its checked copy. The optimiser had moved the addresses of about 2,000 fields out of a loop, so they were live at each of hundreds of calls. The copy worked out only the variables' own addresses.

**Fix.** It works out their fields' addresses too.

**Test.** `a_running_function_is_not_handed_the_addresses_of_its_own_fields` in `crates/native/compiler/tests/compiler/builds.rs`.
