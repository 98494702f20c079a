# A replay that was killed or cut short counts as clean

Ids: record-3, verdict-32, clients-42. Fixed.

**Who found it.** An independent test of the whole system under faults, and two of the sandbox.

**How it showed.** A detection whose replay was killed, or ran over budget, was answered `not_an_exploit`. An exploit that made a revoked read and then ran over budget got a plain `allow`.

**Cause.** Callers took an empty list of bugs for a clean input, and a server's verdict forgot how its replay had ended once it had any fault.

**Fix.** Every outcome has an `End`. Only `sandbox/judge.rs` can make the one that says `Finished`, and `Outcome::is_clean` needs it. A replay that ends for no reason of its own is repeated once. If it is killed again, that is this host's failure, and a detector gets 429. The library counts the children that have not exited, so a killed or aborted child is noticed too. Any other unfinished detection is answered 422 `unchecked`. A raw request is not clean if the server hung up before it could be sent.

**Cost.** An input that ends the server is replayed twice. A stored build cannot notice a killed child until it is upgraded.

**Test.** `a_killed_replay_is_repeated_once_and_is_never_clean`, `a_faulting_read_does_not_hide_how_its_replay_ended`, and `budget.md` among the transcripts of the command line.
