# One owner for an input

The host's state machine owns each accepted input until it is settled on every enrolled build. It asks the agent for each replay on another build, and only a log under a lease can settle anything. The store says that an input is settled with a record of its own.

## The problem

Six bugs lost an acknowledged detection. Three places each did a part of the job. The agent tried the other builds during the call. The host kept one input for each signature. A queue replayed inputs whose build had been retired. A build that was added after the call belonged to none of them.

## Options

Only the last was built. The others failed on paper.

| Option | Why not |
|---|---|
| Have the agent try the other builds again when the log changes | It would need its own durable list of inputs, beside the host's |
| Refuse detections on a host that is not current | A server cannot send its report again, and a cut-off host has a lease for 5 s more |
| Infer from the log, at a start, whether an input was settled | The block with its signature is written before the replay on the new build ends. A crash in between would lose the input |
| Mark the end with an empty `Detection`, as upgrades did | It repeats an input of up to 4 MiB, and every detection in an older store would look unsettled |
| `Unsettled` before a detection, and `Settled` after | Chosen. A detection with no mark keeps the old rule, so older stores open unchanged |

## What was guessed wrong

The first version answered 202 once the input was confirmed on the builds that were left, even if its own build had been retired first. The simulator's checker refused that, since the signature that the detector asked about was never confirmed. Such a detector now gets 429, and its next attempt gets `covered`.

## Limits

A lease is up to 5 s old. So a host can settle an input without a build that was added in those seconds, if it has the signature's block and not the build's. `cordon upgrade` then replays the signature's evidence, which may be another input.
