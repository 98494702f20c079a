# Two lying aggregators made an outbreak late if its replay was slow

Ids: network-10. Partly fixed.

**How it showed.** In virtual time, two of five aggregators said that they had adopted the bug, and used up the others' answers. The outbreak took 1.095 s,
against 235 ms if the two were silent.

**Cause.** The detector stands by for up to 500 ms plus twice its allowance for a replay, which is the whole second. It then spends a round trip on an offer
before it asks any witness.

**Fix.** Every wait for the aggregators now ends at a time that is counted back from the deadline (`aggregator_patience`). The same outbreak takes 615 ms.

**What remains.** The wait is never less than two replays and two round trips, or a storm of slow inputs would not be damped. So the two liars can still make a slower exploit late, and the attacker chooses the exploit.
With a replay of 250 ms, confirmation takes 1,215 ms, against 535 ms if they are silent. With 200 ms it takes 1,015 ms. Those times leave out the detector's own replay, and with that the deadline is missed from about 160 ms.
Eleven detectors in one datacenter share their aggregators, and are as late as one, so this breaks the core promise. No further fix has been tried.

**Cost.** In a storm of slow inputs, the hosts that stand by ask the members up to 640 ms sooner.

**Test.** `two_lying_aggregators_do_not_make_an_outbreak_late`, in `crates/protocol/host/tests/host/admission/silence.rs`. What remains is expected to fail, in `known_bugs/lying_aggregators.rs` of the same suite.
