# A member that restarted was never ready while nearly all ordinary hosts were down

Ids: network-31. Partly fixed.

**How it showed.** In virtual time, 31 members and up to seven ordinary hosts of 4,000 were started, and none was ready after 30 s. With eight, all were in 3.2 s.
One member that restarted beside thirty ready ones waited in the same way. With eleven ordinary hosts of 40,000 up, it took 8.5 s to find eight.

**Cause.** A member that starts waits for eight ordinary hosts, in case the whole committee was rolled back and they have a longer log. It did so even if the other members had never stopped. The rule was already in b254e36.

**Fix.** Two seconds after its start, a member does without ordinary hosts if f+1 other members are ready and have no longer log. One of those is correct, and has had its own search.

**What remains.** If fewer than f+1 members are ready, the others still wait for eight ordinary hosts. With eleven of 40,000 up, that took 23 s. A committee that was rolled back with its keys
looks just like one that only restarted, so a time limit would let it start a second history whenever it starts before the rest of the fleet. We keep the pause.
With fewer than eight ordinary hosts, 31 members could confirm no signature anyway, since that takes eleven reports. But commands wait too.

**No design avoids it.** Take two fleets whose ordinary hosts are all down. In one the members restarted, and in the other they were rolled back past a block. The members see the same in both, so if they resume in the first, they fork the log in the second. The number eight is our choice.

**The bound.** Each member asks 384 hosts about four times a second, so the search takes at most a second and 0.75 ms for each host of the fleet. With the only eight of 8,000 up it took 5.5 s in virtual time, and
`a_whole_committee_finds_the_only_eight_ordinary_hosts_in_a_bounded_time` holds it to that bound.

**Cost.** Within f faults, none. Beyond f, a member that was rolled back can now miss a longer log if f+1 members that are traitors or are behind say that they are ready, and no host that has that log answers it in time.

**Test.** `members_restart_in_time_however_many_ordinary_hosts_are_down`, in `crates/protocol/host/tests/host/few_ordinary_hosts.rs`. What remains is in that file's module `known_bugs`, and is expected to fail.
