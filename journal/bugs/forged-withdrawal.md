# One lying host can make many servers detectors

Ids: liars-5. Partly fixed.

**Found by** an independent test with lying hosts.

**How it showed.** A host withdrew each ticket that it heard, with the greatest stamp. All eight servers then detected. It now reaches only its own half of the fleet.

**Cause.** Anyone may withdraw any ticket, and the withdrawal outranks the holder's later beacons.

**Fix.** A detector whose ticket another host has ended changes the ticket's last 16 bits, and sends a beacon at once. So the damage no longer lasts for the ticket's hour. No message changes.

**What is left.** A liar that withdraws each ticket as it appears still makes its half's servers detectors, for as long as it goes on. Only a proof would stop that, such as a secret of which the ticket is the hash. That was rejected by reasoning: a ticket has too few spare bits, and 0.2.0 relays no new message.

**Tests.** `a_liar_cannot_withdraw_other_hosts_tickets` among the election's tests, and the expected failure `a_liar_cannot_withdraw_each_ticket_as_it_appears`.
