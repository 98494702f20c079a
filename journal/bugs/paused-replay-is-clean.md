# A pause of 0.1 s makes a host allow a confirmed exploit

Ids: record-2. Fixed.

**Who found it.** An independent test of the whole system under faults.

**How it showed.** With a host's processes stopped and continued during a replay, 40 of 40 checks gave a plain `allow`, and a paused witness banned a correct sender.

**Cause.** A stopped thread counted as asleep, so the server looked idle.

**Fix.** Only a thread that sleeps in a system call is idle. A stopped one is waited for, at no charge to the input, until the replay's limit for a hang. A list of children that cannot be read no longer counts as empty.

**Cost.** An input that makes a server stop itself for good now holds a replay for about 12 s.

**Test.** `a_paused_replay_is_waited_for`.
