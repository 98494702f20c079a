# Two lying aggregators made an outbreak late if its replay was slow

Ids: network-10. Fixed.

**Since [Intake without feedback](../decisions/intake-without-feedback.md).** An aggregator can now only make a detector wait, for as long as the deadline allows. The detector then claims its bug at the members, and f+1 claims need no witness. That costs 31 datagrams for each detector that has seen no certificate by then. The rest of this entry describes the earlier design.

**How it showed.** In virtual time, two of five aggregators said that they had adopted the bug, and used up the others' answers. The outbreak took 1.095 s,
against 235 ms if the two were silent.

**Cause.** The detector stands by for up to 500 ms plus twice its allowance for a replay, which is the whole second. It then spends a round trip on an offer
before it asks any witness.

**Fix.** Every wait for the aggregators now ends at a time that is counted back from the deadline (`aggregator_patience`). The same outbreak takes 615 ms.

That wait is never less than two replays and two round trips, or a storm of slow inputs would not be damped. So with a replay of 250 ms, confirmation still took 1,215 ms, against 535 ms if the two were silent.

**The second fix.** Two correct aggregators' `Want`s overrule the liars, but one liar anywhere could take them all, and a detector that stood by never asked again. Now a `Want` for a host that has lately had one, or that is in another datacenter,
does not count against the others (`intake/src/want_limiter.rs`). A detector whose replay is slow also makes its second offer while it stands by. Two or three liars who time their offers and answers now get 805 ms.

**What remains.** Four liars in the datacenter can take the `Want`s just before both offers, and still get 1,215 ms. So can liars who leave fewer than two correct aggregators alive.
Those times leave out the detector's own replay. With that, the deadline is missed from about 160 ms, and by calculation from about 235 ms with two liars. Eleven detectors in one datacenter are as late as one, so this breaks the core promise.

No wait can close the gap against any number of liars. They can say all that the hosts of a real storm would say, and the first word that they cannot forge is the members', which comes two replays later.
A queue of offers at each aggregator would raise the number of liars needed. It was not built, because it would let more submitters go ahead whenever replays are slow, which feeds [an overload](overload-does-not-end.md).

**Cost.** In a storm of slow inputs, the hosts that stand by ask the members up to 640 ms sooner. With the second fix, each sends up to three more small offers inside its datacenter, and an aggregator can send four `Want`s in a window, not two.
In ten storms in virtual time, with slow, dead or crowded hosts, that changed intake's messages by between -0.1% and +1.2%, and no time to confirm. Members do no more.

**Test.** `two_lying_aggregators_do_not_make_an_outbreak_late`, in `crates/protocol/host/tests/host/admission/silence.rs`, and `lying_aggregators.rs` beside it, whose module `known_bugs` is expected to fail.
