# Saying whether servers are protected

An operator's trial of 0.1.0 saw `6 of 6 hosts are protected` with no server guarded, with no detector, and in observe mode. The status knew only that agents were current.
The same trial could not trace a blocked request: one log had its client and another its bug.

Only the chosen options were built, and none was timed, since none is on the path of a request.

| Question | Chosen | Rejected |
|---|---|---|
| Does a gap make the fleet unhealthy? | No. `protected` and `gaps` stand beside `healthy` | Failing would break scripts that wait for a fleet and then start its servers. One liar could also fail them by inventing a server |
| How do counts reach the operator? | A question of its own, `WantCensus` | Adding them to `Presence` would put up to 1,024 rows in every answer to a recovery query |
| Which services should have servers? | Those for which f+1 hosts say so | Fetching each build, of up to 64 MiB, to read its first bytes |
| Is a program that is not enrolled armed? | It counts as not armed | Its sidecar has the table even if the program was built without checks |
| Where are records of attacks kept? | The last 4,096 in each agent's memory. `Activity` says how many there are, so only attacked hosts are asked | The log would let any client add to what every host stores |
| When is a record given out? | After 1.5 s | At once, it may lack the containment, which a server counts after the fault |
| What does fail2ban read? | The host's own log | With the fleet's events, one lying host could have any address banned everywhere |

A server keeps one count and one address for each fault, which its sidecar reads each second. So when two clients trip one fault within a second, the record names only the last.

## A flood

One run on a debug build: 8 hosts, 40 `depot` servers on two of them, and 14,462 attacks in 12 s. One member was killed after 4 s.

| Reader | Records | Attacks in them | Records counted as left out |
|---|---|---|---|
| `cordon events` | 447 | 14,462 | 0 |
| Its webhook | 307 | 10,181 | 140 |
| `cordon events --every 12s` | 190 | 7,379 | 257 |

## A mistake

At first a detector's records had no containment. A sidecar lists its counts in order of outcome, where `rewound` comes before `stopped_by_detector`. The agent now reads containments last.
