# A signature used up a threaded server's limits

Ids: public-6, public-7. Fixed.

An independent test that recreated other projects' bug reports found it. Under `ulimit -d` of 2 GB, a server took 400 clients while dormant and 179 when armed (public-6). An armed thread has twice the mappings, so a server with over 10,000 threads can reach `vm.max_map_count` (public-7).

**Cause.** Each armed thread maps 18 MB for its log, and the limit counts untouched pages. The logs also push the stacks apart, so each has its own piece of shadow.

**Fix.** The log is mapped as a stack, which that limit does not count.

After the first 16, logs are mapped 32 at a time, so they no longer lie between the stacks (public-7). That costs up to 600 MB of addresses, and no memory. A server with room for 10,000 more mappings then took all its 2,500 clients when armed.

**Test.** `an_operators_limit_on_data_hardly_counts_a_threads_log` in `programs/confined.c`, and `arming_adds_no_mappings_to_a_thread` in `crates/native/compiler/tests/compiler/ordinary.rs`.
