# A command could give two hosts one address or identity

Ids: operator-35. Fixed.

**How it showed.** A `host update` was drafted, a host joined with that address or those keys, and the ledger still admitted the update. From then on the operator's program would refuse every other host's update.

**Cause.** Only the drafter's program checked that records are distinct.

**Fix.** The ledger checks it, for `Update` and for the command `Join`.

**Test.** `a_command_cannot_give_a_host_the_address_or_the_keys_of_one_that_has_just_joined`.

**Cost.** Two look-ups for each record.
