# Saying whether servers are protected

An operator's trial of 0.1.0 saw `6 of 6 hosts are protected` with no server guarded, with no detector, and in observe mode. The status knew only that agents were current.
The same trial could not trace a blocked request: one log had its client and another its bug.

Only the chosen options were built, and none was timed, since none is on the path of a request.

| Question | Chosen | Rejected |
|---|---|---|
| Does a gap make the fleet unhealthy? | No. `protected` and `gaps` stand beside `healthy` | Failing would break scripts that wait for a fleet and then start its servers. One liar could also fail them by inventing a server |
| How do counts reach the operator? | A question of its own, `WantCensus` | Adding them to `Presence` would put up to 1,024 rows in every answer to a recovery query |
| Which services should have servers? | Those for which f+1 hosts say so | Fetching each build, of up to 64 MiB, to read its first bytes |
| Where is it said which hosts should run a service? | In `operator.toml`, by patterns of names, so a host that joins is covered | In the log, all operators would share it, but it would need a new kind of entry, and approvals for what protects nothing. In `agent.toml`, a host that was set up wrongly would also be the one not to say so |
| Is a program that is not enrolled armed? | It counts as not armed | Its sidecar has the table even if the program was built without checks |
| Where are records of attacks kept? | The last 4,096 in each agent's memory, copied to `data/stops` with no sync. `Activity` says how many there are, so only attacked hosts are asked | The log would let any client add to what every host stores |
| When is a record given out? | After 1.5 s | At once, it may lack the containment, which a server counts after the fault |
| What does fail2ban read? | The host's own log | With the fleet's events, one lying host could have any address banned everywhere |

A server keeps one count and one address for each fault, which its sidecar reads each second. At first two clients within a second shared a record, so each process now wakes the sidecar for five attacks a second.
The sidecar sends counts only once the agent has read all that came before. An agent that was frozen for 12 s and killed then lost 1 of 53 attacks. Before, one that was frozen for 60 s lost 73 of 122. Acknowledgements would save that last one, but running sidecars do not expect them.

## Whose attack it was

A record names a client only while the handler that read from it is running. The thread's last client would name more, but in a later turn of an event loop that is whoever happened to send last, and fail2ban bans it.
The address comes from `SO_PEERNAME`, because `getpeername` fails once the client has reset its connection.

A stop counts unless the thread's last input has been dropped already. That took ten attacks on nginx's password bug from 20 counts to 11, since its access log trips the bug again. A thread that reads from no client [goes by the freed block](../bugs/attack-counted-again.md), if there is one.
A handler that has read from two clients, and not answered the first, [names neither](../bugs/bystander-of-a-batch.md).

## A flood

One run on a debug build: 8 hosts, 40 `depot` servers on two of them, and 14,462 attacks in 12 s. One member was killed after 4 s.

| Reader | Records | Attacks in them | Records counted as left out |
|---|---|---|---|
| `cordon events` | 447 | 14,462 | 0 |
| Its webhook | 307 | 10,181 | 140 |
| `cordon events --every 12s` | 190 | 7,379 | 257 |

## A mistake

At first a detector's records had no containment. A sidecar lists its counts in order of outcome, where `rewound` comes before `stopped_by_detector`. The agent now reads containments last.
