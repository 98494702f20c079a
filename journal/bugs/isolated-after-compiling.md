# After a restart of the whole fleet, hosts that had been slow to compile were isolated

Ids: agent-31. Fixed.

**How it showed.** All 24 hosts restarted, and had to wait 4.5 to 8.6 s to compile a module that had no signature. In each of four runs, 15 to 21 of them then answered `isolated`, for up to 0.8 s. A proxy with `--fail closed` refuses those requests.

**Cause.** Since [agent-28](first-lease-on-old-word.md), a host probes while it compiles. But it answered probes only once it had its modules. So every first lease ran out, every peer was taken for dead, and each was tried again only slowly.

**Fix.** A host answers once its log is current. The answer says nothing about modules.

**Test.** `a_host_answers_probes_once_its_log_is_current_though_it_has_yet_to_load_its_module` in `crates/protocol/host/tests/host/health.rs`. In the same four runs, no host was isolated.

**Cost.** None.
