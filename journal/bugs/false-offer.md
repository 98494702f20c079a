# One false offer kept a host in a state transfer for ever

Ids: storage-7. Fixed.

**How it showed.** A liar sent a current host `Pruned`, an unsealed offer of a far later epoch, and an empty list of handovers. The host then asked eight peers
for offers four times a second, without end. It also went on trusting the committee of that moment. Five terms later that committee's leaked keys made it
replace its true log of 49 entries by a false one of 55.

**Cause.** A source with no open request never expired. While there was any source, the host kept the list of trusted committees that it had made at the first offer.

**Fix.** The list now always starts at the committee in which the host's own log ends, or at its anchor's if that is later. Sources and downloads of earlier
committees are dropped as the log moves. Sources are dropped when there is nothing to ask any of them. A host goes on asking for offers only for 2 s after
an offer or a handover that it could prove. Peers that put themselves forward get four places among the sources, and no source can push another out.

**Tests.** `a_false_offer_does_not_keep_a_host_asking_for_offers` and `a_false_offer_does_not_keep_a_retired_committee_trusted`, in
`crates/protocol/host/tests/host/transfer/liars.rs`. Both fail without the fix.

**Cost.** A host keeps up to 96 manifests during a transfer, where it kept 32. A liar that keeps saying `Pruned` still causes one round of eight small requests each time, at most four times a second.
