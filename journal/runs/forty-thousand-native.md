# 40,000 real hosts with native replay and the pulse

## The question

One machine holds 2,000 hosts at the crowding of a full run, and the simulator has no shared cores, sockets or sandboxes. So neither can say:

1. Do the pulse, the tree and the vouchers keep the deadlines with a real roster of 40,000, and what does a member then receive?
2. Does a storm of 5,000 detectors, each of which starts a sandbox, delay the members and the last host?
3. Does a fleet of that size catch up on 10,000 signatures within 5 s of a power cut?

The earlier figures are from 60 machines of 8 cores, so these runs use the same. Two such machines first show that the build and the commands work there.
