# One lying host can make many servers detectors

Ids: liars-5. Open.

**Found by** an independent test with lying hosts.

**How it showed.** A host withdrew each ticket that it heard, with the greatest stamp. All eight servers then detected. It now reaches only its own half of the fleet.

**Cause.** Anyone may withdraw any ticket, and the withdrawal outranks the holder's later beacons.

**Left to try.** Make a ticket the hash of a secret that its withdrawal must show.

**Test.** `a_liar_cannot_withdraw_other_hosts_tickets`, an expected failure among the election's tests.
