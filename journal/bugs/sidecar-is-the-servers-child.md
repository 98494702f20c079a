# In a container, a master that waited for its children never ended

Ids: clients-10. Fixed.

**Found by** an independent test of the clients and connectors.

**How it showed.** As process 1, such a server still waited 35 s after SIGTERM, and never saved its data.

**Cause.** Process 1 adopts the detached sidecar. Each then waited for the other to end.

**Fix.** If `cordon run` is process 1 or a subreaper, it starts the sidecar from a subreaper of its own, `cordon-foster`. That child has no exit signal, so `wait` overlooks it.

**Cost.** One more idle process in such a container. A server that waits with `__WALL` still sees it.

**Test.** `a_containers_first_process_has_no_child_to_wait_for`, in `crates/tools/cordon/tests/sidecar`.
