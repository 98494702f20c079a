# Traitors keep an island ready, even after their term

Ids: network-43. Open.

**How it shows.** One of 11,880 fresh seeds failed on 9db91f2b (20764101341), with a lease that was 43 ms too new. A member was cut off just before a handover, and made a pulse of its own beat and a traitor's.
The 43 ms was only how soon the checker stopped the run. A script keeps such a host ready, and without a confirmed signature, for as long as the cut lasts.

**Cause.** Any f+1 beats renew a lease, so that a committee which has lost its quorum leaves the fleet ready.

**No design has both.** Take a host that hears from one correct member and f others, and from nobody else.
In one fleet those f are correct and the rest are down, so nothing is being confirmed. In another they are traitors, who also vote with the 2f members beyond a cut.
The host and that member get the same messages in both. So a host that stays ready in the first stays ready in the second, for just as long.

| Option | Why not |
|---|---|
| Only a firm pulse renews a lease | It would close this. But with 11 of 31 members down, every host of the fleet would stop being ready after 5 s, and every `check` would be `unchecked`. That needs no liar at all |
| A member stops beating once it has prevoted a handover, or while there are nominees | It would mend that seed. The script cuts the member off before the draw |
| A member stops beating after a whole term without a quorum | A term is far longer than a worm takes |
| Without a firm pulse, most of a host's random peers must answer | Any number of those may lie. It would also isolate the small side of a split committee, where nothing is confirmed |

**The bound.** A host polls while it has no firm pulse, so it has the signature within 2 s of the end of the cut.

**Tests.** `testing/sim/src/adversary/known_bugs/island.rs` has the expected failure and the bound. The simulator's checker still reports this case, so a rare fresh seed fails by it.
