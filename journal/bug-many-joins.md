# A host that has missed many joins takes more than 5 s to catch up

Ids: ledger-4. Open.

**How it shows.** A fleet grew from 27,200 hosts to 40,000. One host spent 7.2 to 10.5 s on those blocks, on a busy machine and with no network. In a fleet of
12 the same joins took 1.3 to 1.5 s.

**Cause.** Each join scans every host's address, identity and name, once when its page is checked and again when it is installed.

**The fix to try.** Index the addresses, identities and names.

**Test.** [`many_joins_catch_up_slowly.py`](../testing/known-bugs/cases/many_joins_catch_up_slowly.py). Run `testing/known-bugs/run ledger-4`.
