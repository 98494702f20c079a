# Records and log lines name the wrong client

Ids: clients-14. Fixed.

**Found by** an independent test of the clients.

**How it showed.** Of two attackers at one moment, the second got both records. An `observed` line had the address of whoever was last blocked.

**Cause.** Each fault had one place for a client, which went with every outcome.

**The fix.** The mailbox has a ring of the latest 48 runs of stops from one address, in bytes that were unused. An entry for each stop lost most of a flood. Stops beyond those, and other outcomes, name nobody. For a server that 0.2.0 compiled, only the latest stop is named.

**Test.** `each_stop_names_its_own_client_and_no_other_outcome_names_any`, in the tests of the sidecar.
