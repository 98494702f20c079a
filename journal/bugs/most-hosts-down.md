# With most ordinary hosts down, a running host got signatures late

Ids: outside-6. Fixed.

**How it showed.** With 600 hosts and 95% down, every outbreak was late, and in nearly all of them some host still lacked the signature after 15 s.

**Cause.** A host whose neighbours were dead had only its polls, whose peers were dead too.

**Fix.** The same as [among liars](quiet-liars.md): f+1 members tell each host. The probes of the committee alone had brought the last host down to 2.1 s. It now takes 0.9 s.

**Test.** `every_running_host_enforces_a_second_after_the_first_when_nearly_all_are_down` in `crates/protocol/host/tests/host/quiet_liars.rs`, and
[`most_hosts_down.py`](../../testing/known-bugs/cases/deadlines/most_hosts_down.py) on real processes, which also times [the confirmation](silent-witnesses.md).

**Cost.** See the same file.
