# A read error under a very large roster killed the agent

Ids: roster-1. Fixed.

**Cause.** A roster of over 16 MB was [mapped from the code cache](../decisions/half-a-million-hosts.md#the-roster), so a page that the disk could not give raised SIGBUS.

**Fix.** Every roster now stays in memory, since [a disk can also hang](lift-on-a-hung-disk.md). The next two paragraphs and the table describe the first fix.

Such a roster is read with `pread`, a record at a time. After an error the agent copies it again from the original, which also mends the cache.
If that fails too, the agent goes on with the 2,048 or more records that it used last, so it still hears its neighbours and the members. Whether a host is enrolled, where, and whether it is eligible need no read.

The log's state must not depend on a failed read, so whatever applies an entry waits for the disk. A host does not begin such a wait for a peer's block: it puts off one that changes a host whose record it cannot read.
It then goes on enforcing certificates, and is not ready until its disk works. A member that must judge such an entry does wait, and it cannot vote without a disk anyway.

| Option | Verdict |
|---|---|
| Keep every roster in memory | No failure is left, and it deletes code. But it takes 70 MB for 500,000 hosts, where a whole agent should take 50 |
| Load pages on demand and keep them | Reasoned: a host that has once been a member would keep them all |
| A failed read counts as "not enrolled" | Hosts would come to different states |

An agent that may neither lock memory nor make its code writable can still be killed by [a page of its own program](unreadable-program.md), and warns of that. It has no third way to own those pages.

**Tests.** `a_very_large_roster_is_never_read_from_the_disk_again`, of `cordon-agent`.
