# An old pulse gives a lease if the members' clocks have gained

Ids: K35. Open.

A review of the limits in the manual and the journal listed it.

**How it shows.** The members' clocks gain 8 s while a host is cut off. Liars then give it a pulse that is 8 s old, and it calls itself ready.

**Cause.** The host dates pulses by its last reading of the members' clocks, and allows them to gain only 100 ppm.

**Why it is open.** A fix is possible: a host could renew a lease that has ended only after f+1 fresh answers. But after a partition every host would then poll f+1 members at once, so a member's load would grow with the fleet. Nor would it help while liars delay each pulse by just what the clocks have gained. Only a nonce of each host in each pulse closes that.

**The argument, checked.** By reasoning, a host that sends no nonce cannot tell a pulse that was held for 8 s, from clocks that gained 8 s, from a fresh one. So only an exchange within each lease closes it, which is a cost and no proof that it cannot be fixed. Nothing was built.

**Test.** The expected failure `an_old_pulse_gives_no_lease_after_the_members_clocks_have_gained`.
