# Hosts that are cut off together with a few members stay ready for over 5 s

Ids: outside-12. Open.

**How it shows.** In the check of every promise, two members of seven and two ordinary hosts were cut off together. They said that they were ready, and gave
confirmed attacks a plain `allow`, for 6 to more than 8 s. The promise is 5 s, which a host that is cut off alone keeps.

**Cause.** A member's last answer to a probe stands until that member is probed again, and the lease counts from the newest answer of any one member.
So a member on the host's own side renews the lease, until the host has probed enough of the others to notice that they are silent.

**The fix to try.** Count the lease from the time by which f+1 members had answered.

**Test.** `testing/known-bugs/cases/cut_off_with_members.py`, and the part `crossed` of `testing/audit/run promises`.
