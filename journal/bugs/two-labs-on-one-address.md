# Two labs could take one loopback address

Ids: tools-304. Fixed.

**Found by** [a test that failed once](../runs/last-checks.md#two-labs-on-one-address), because a host's port was in use.

**How it showed.** We searched for two folders whose hashes begin alike. `cordon lab up` in the second then failed with "Address already in use". The tests run many labs at once in random folders, and each pair had that chance in 65,024.

**Cause.** A lab took its address from 16 bits of its folder's hash, and never looked whether it was free.

**Fix.** It takes the first free address from there on. It holds one more port meanwhile, so that a lab whose hosts have yet to start is seen too.

**Test.** `labs_whose_folders_pick_one_network_get_different_ones` in `cordon-lab`.
