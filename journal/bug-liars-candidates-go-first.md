# Liars' candidates go ahead of a real outbreak

Ids: network-6. Open.

**How it shows.** Two harmless candidates of 4 MiB delayed an outbreak of another service by 2 s. In virtual time, one liar with 66 real bugs delayed one to
1.32 s, and one false candidate from each of 700 liars delayed it to 10.4 s.

**Cause.** A member's queue of replays is ordered by rank and then by arrival, with no turns between senders. Nothing interrupts a replay, and a ban comes only
after it.

**The fix to try.** Take the senders of a rank in turn, with one running job each. Run replays in slices, so that a quick one overtakes a slow one. Keep a place
for signatures that f+1 senders have submitted, and answer `busy` for what remains.

**Test.** `one_liars_real_bugs_do_not_make_another_outbreak_late` and `one_false_candidate_from_each_liar_does_not_make_an_outbreak_late`, in
`crates/protocol/host/tests/host/known_bugs/confirmation.rs`.
