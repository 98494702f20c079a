# Hosts that were cut off together with a few members stayed ready for over 5 s

Ids: outside-12. Fixed.

**How it showed.** In the check of every promise, two members of seven and two ordinary hosts were cut off together. They said that they were ready, and gave
confirmed attacks a plain `allow`, for 6 to more than 8 s. The promise is 5 s, which a host that was cut off alone kept.

**Cause.** A member's last answer to a probe stood until that member was probed again, and the lease counted from the newest answer of any one member.
So a member on the host's own side renewed the lease, until the host had probed enough of the others to notice that they were silent.

**Fix.** Each answer counts for 5 s from its own probe, and the lease ends when fewer than f+1 do. A host renews them when they are 2.2 to 2.5 s old.
The first version gave each repeated probe a new nonce, so that members who took a second to answer counted as silent. A recent probe now keeps its nonce.

**Test.** `hosts_that_are_cut_off_together_are_isolated_even_with_f_members_among_them` in the simulator's `contact.rs`, which used to allow the longer time.
Also `f_members_that_answer_fitfully_make_no_host_unready_and_keep_none_ready` and `answers_that_come_after_a_probe_was_repeated_still_keep_a_host_ready`
among the host's tests, and `testing/known-bugs/run outside-12`.

**Cost.** With 31 seats a host sends 4.7 probes a second, where it sent one. By calculation a member answers 6,000 a second from 40,000 hosts, and about twice that if traitors do their worst. That has not
been measured at that size. An engine that stands still for 2.5 s can now lose its lease, where it took 4 s, and so can a fleet whose round trip is over 2.5 s.
