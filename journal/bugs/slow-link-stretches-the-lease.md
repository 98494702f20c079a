# Restarts behind a slow link stretched the lease

Ids: traitors-1. Fixed.

An independent test with delayed datagrams found it.

**How it showed.** f+1 members restarted while datagrams into their site took 5 s. After a cut, hosts there stayed ready, and allowed an exploit 9 s after its confirmation.

**Cause.** A restarted member took late beats for the present. It told that lower bound as its clock, and hosts took it for an upper bound.

**Fix.** A member's answers go behind its date only on answers to its own nonces. Its beats still use the lower bound, so each errs on its safe side. While the link stays slow, the hosts on both sides may be `isolated`. If those members' own dates are behind as well, the bound is still wrong, which the manual's limit on clocks excludes.

**Tests.** The simulator's `members_that_restart_behind_a_slow_link_do_not_stretch_a_lease`, and `ANSWER_FROM_BEATS` in the model `lease`.
