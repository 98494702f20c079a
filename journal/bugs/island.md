# Traitors keep an island ready, even after their term

Ids: network-43. Fixed.

**How it shows.** One of 11,880 fresh seeds failed on 9db91f2b (20764101341), with a lease that was 43 ms too new. A member was cut off just before a handover, and made a pulse of its own beat and a traitor's.
The 43 ms was only how soon the checker stopped the run. A script keeps such a host ready, and without a confirmed signature, for as long as the cut lasts.

**Cause.** Any f+1 beats renewed a lease, so that a committee which had lost its quorum left the fleet ready.

**No design has both.** Take a host that hears from one correct member and f others, and from nobody else.
In one fleet those f are correct and the rest are down, so nothing is being confirmed. In another they are traitors, who also vote with the 2f members beyond a cut.
The host and that member get the same messages in both. So a host that stays ready in the first stays ready in the second, for just as long.

| Option | Why not |
|---|---|
| Only a firm pulse renews a lease | It would close this. But with 11 of 31 members down, every host of the fleet would stop being ready after 5 s, and every `check` would be `unchecked`. That needs no liar at all |
| A member stops beating once it has prevoted a handover, or while there are nominees | It would mend that seed. The script cuts the member off before the draw |
| A member stops beating after a whole term without a quorum | A term is far longer than a worm takes |
| Without a firm pulse, most of a host's random peers must answer | Any number of those may lie. It would also isolate the small side of a split committee, where nothing is confirmed |

| Firm pulses alone renew it, counted from their own time | A firm beat repeats what is up to a second old, so the lease would be 6 s. A new committee, or one whose messages take over a second, has no firm beats |

**Fix.** The first option tied two things together. A wrong `ready` is worse than an honest "not known", but a request that trips nothing needs no log to be allowed.
So only a quorum's word now renews the lease. A host that hears f+1 members says `no_quorum`, replays every request, even for a service with no signature, and allows those that trip nothing.

A beat says how old its member's word from a quorum is, and the lease counts from then. If too few beats are firm, a member makes a pulse of 2f+1.
That also replaced the rule that a member's first beats are firm, by which traitors could have given an island a lease with a handover that they had held back.

**Cost.** A lease usually ends 0.5 s sooner, so an agent may stand still for 3.5 s, and not 4. After a start or a handover each host checks 21 seals once, in place of 11.
Without a quorum, a detection of a revoked bug gets 429, and `check` costs a replay. Both calls then go by the builds that f+1 members know, so on an island they miss one that was enrolled beyond the cut.

**Tests.** `testing/sim/src/adversary/island.rs`, `testing/known-bugs/run network-43`, and the model `lease`. The simulator's checker of leases is unchanged.
