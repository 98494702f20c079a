# Two lying aggregators make an outbreak late if its replay is slow

Ids: network-10. Open.

**How it shows.** In virtual time, two of five aggregators said that they had adopted the bug, and used up the others' answers. The outbreak took 1.095 s,
against 235 ms if the two were silent.

**Cause.** The detector stands by for up to 500 ms plus twice its allowance for a replay, which is the whole second. It then spends a round trip on an offer
before it asks any witness.

**The fix to try.** Count back from the deadline, so that a slower input waits less and not more. Offer to the members during the wait.

**Test.** `two_lying_aggregators_do_not_make_an_outbreak_late`, in `crates/protocol/host/tests/host/known_bugs/confirmation.rs`.
