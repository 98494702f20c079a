# A host that had missed many joins took more than 5 s to catch up

Ids: ledger-4. Fixed.

**How it showed.** A fleet grew from 27,200 hosts to 40,000. One host spent 7.2 to 10.5 s on those blocks, on a busy machine and with no network. In a fleet of
12 the same joins took 1.3 to 1.5 s.

**Cause.** Each join scanned every host's address, identity and name, once when its page was checked and again when it was installed.

**Fix.** They are indexed (`ledger/src/membership/index.rs`). The index is built when it is first needed, and no format has changed.

**Test.** `testing/known-bugs/run ledger-4` times it. `a_name_an_address_or_a_key_is_taken_only_while_an_enrolled_host_has_it`, among the ledger's tests, checks the index.

**Cost.** About 1 MB for 40,000 hosts, and a sort of their keys at the first join after a start.
