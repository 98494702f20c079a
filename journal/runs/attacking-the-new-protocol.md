# Attacking the pulse, the aggregates, the vouchers and the claims

Someone who wrote none of these parts read them, and then tried each suspicion in virtual time. No way was found to install a signature without 2f+1 true seals.
The faults were in the fleet's clock, in the polls, and in what liars can make a member wait for.

## The pulse

The first three tests are in `crates/protocol/host/tests/host/pulse_attacks.rs`. Each failed before its fix.

| Attack | Before | Fix |
|---|---|---|
| A traitor sends a recorded pulse to a member that has just restarted | The member told pollers the clock 5,010 at 30 s. With f traitors' answers that lowers a host's bound, and recorded pulses then keep the host ready | A member reads no less than its date until it has heard 2f+1 beats, unless its own polls show that the date is ahead |
| Traitors send beats with an old clock while the committee restarts | The correct members followed them back by 24 s, so every recorded pulse became new again | The same |
| Liars answer each poll with the next of many old pulses | The liar stayed the host's helper, and the host caught up in 8.7 s | Only a pulse that ends the wait makes a helper |
| No attack: members are under a millisecond apart | Rounding let two clocks gain 1,000 ppm by pushing each other, ten times what hosts allow for | The time of arrival is rounded up |
| Traitors and one member that is cut off | [network-40](../bugs/withheld-news.md) | Only a firm pulse stops the polls |
| Liars use up the budget | [network-41](../bugs/withheld-news.md) | A host keeps its usual member |

The first fix has a price. A member whose date is ahead now uses that date after a restart, until it has heard 2f+1 beats or read the others' clocks. That harms only together with f traitors.

The first two drafts of these attacks passed. A member among silent hosts takes over a slot to catch up, and has heard the true beats by then. A victim in a small fleet has a member for a neighbour.

**These held, by reading.** A false height or a false seal takes no slot. A pulse of another epoch is refused, and term keys seal the beats. A paused process gains no lease from its socket's backlog, because the
clock's bound dates each pulse. No claimed clock overflows. Polls stay within their budget whatever the answers are.
One cost is new: a `WantPulse` of about 30 bytes draws about 800, from any enrolled host, with no limit on the rate. Each peer now draws each pulse once.

## Half-aggregation

No fault was found. [Its entry](../decisions/half-aggregation.md#a-second-reading) has the review.

## Vouchers

These were found by reading, and their author [fixed them](../decisions/abstention.md).

- Members fetched a candidate with no voucher back from each other for ever. Split inputs would have filled the stage, and every submitter would then have got `Busy`.
- Large inputs could crowd small ones out of the stage.
- A correct member that was one handover behind was taken for a forger until the next block.

An abstainer still fetches and replays a split input on each heartbeat, for the 10 s that others stage it.
