# A signature used up a threaded server's limits

Ids: public-6. Fixed. Ids: public-7. Open.

An independent test that recreated other projects' bug reports found it. Under `ulimit -d` of 2 GB, a server took 400 clients while dormant and 179 when armed (public-6). An armed thread has twice the mappings, so a server with over 10,000 threads can reach `vm.max_map_count` (public-7).

**Cause.** Each armed thread maps 18 MB for its log, and the limit counts untouched pages. The logs also push the stacks apart, so each has its own piece of shadow.

**Fix.** The log is mapped as a stack, which that limit does not count.

**What is left** is public-7. Logs and records would have to come from one region.

**Test.** `an_operators_limit_on_data_hardly_counts_a_threads_log` in `programs/confined.c`, and `arming_adds_no_mappings_to_a_thread` in `crates/native/compiler/tests/compiler/known_bugs.rs`, which is expected to fail.
