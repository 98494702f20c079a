# What a host can do

One function, `Host::unfit_for`, judges whether a host can be a nominee, a member, or a replayer of one build. The agent only reports the state of its disk and its sandboxes. An unfit member goes on voting, and votes for its own replacement.

## The problem

A failed check of the sandbox set a gauge, a failed write set a flag, and a slow sync stopped heartbeats. Seats, witnesses and the status each read a different part of that, or none.

## How an unfit member leaves

| Option | Result |
|---|---|
| Stop its heartbeats, as for a stuck disk | Both findings advised this. With f+1 unfit members, the others take themselves to be cut off, and lack 2f+1 votes to replace anybody. Not built |
| A new message | Older members would drop it, and it would need its own repeats |
| A vote for its own replacement, in its heartbeat | Chosen. It changes no format. With two of four members unfit, both are replaced. A traitor that resigns does no more than one that falls silent |

## How a sandbox is judged

A failed replay proves nothing, since a liar's input can cause one. It only makes the agent try a fresh start of that sandbox, which takes no input. A member, and the host of a detector, also try any sandbox that should be warm and is not.
A nominee tries none, since a start can take 60 s and it has 2 s to accept. So a host can take a seat with a build that it has never run, and then says `no_sandbox` and resigns.
