# The review's first reproductions, run again

The review of b254e36 came with a script for most bugs. Each fix has its own test, but a port can be kinder than its original, so the originals were run again on the release program of c3967474.
They shared three cores of a busy machine. Of 93 scripts, 78 held as they were, 5 reported their bug, and 10 could not run. None shows that a bug which is called fixed is still there.

**Reported their bug.**

| Bug | Why |
|---|---|
| sandbox-11, servers-2, servers-4 | They are open |
| proxy-7 | Its two cases that still pass use `--fail open` without `block_unchecked`, on input that cannot be replayed. That is sandbox-11, and what the option asks for. The cases of the fix held |
| proxy-8 | On starved cores the one slow replay outlasted its wait of 60 s. With a wait of 300 s it held: the input was replayed once, and the next was confirmed after 45 s |

**Could not run as they were.**

| Bug | Why | What was done instead |
|---|---|---|
| storage-4, storage-5, operator-12, operator-16 | They wait for eligible hosts to prune, which no longer happens | They held without that wait. `leave_waits_for_copies.py` and the simulator's `checkpoints.rs` are the ports |
| operator-4 | The same, after its first part had held | Without the wait it reports its bug, but wrongly: it expects the audit to fail, and the audit now reads all 204 entries from other hosts |
| operator-13 | A new identity now has a file of its own | It held once it read that file |
| operator-14 | An export no longer overwrites another fleet's | It held with two folders |
| operator-20 | It prints a line that `agent.toml` no longer has | It held without that |
| operator-8 | It forges a command in the old format, after its first part had held | `no_command_can_use_up_the_serial_numbers` has the trigger and the control |
| storage-6 | It looks in the store for a padded exploit, which is now trimmed | `false_headers_in_a_damaged_record_cost_no_more_than_zeros` has the trigger and the control, on the store alone |

**Not run.** network-4, which loops, and those that judge a deadline:
agent-5, agent-7, agent-13, crowded-1, network-2, network-6, outside-5 to outside-9, proxy-2 and sandbox-9.

Only the ends of the logs were read of the scripts that held. Some hold because a request is now `unchecked` where it had a plain `allow`, as with sandbox-4, sandbox-7 and sandbox-10.

## The reproductions that are patches

Another 34 reproductions are patches that add tests to the code of b254e36. Each has a port among the project's tests, which its journal file names.
Some ports try fewer cases than their originals, or test one host where the original ran a fleet. So 16 originals were run again at 1d176edf, and all held:

- committee-4, committee-7, committee-8, committee-10, ledger-1, ledger-6, seeds-1, storage-2 and storage-3, in the simulator. One needed a new field of `Activate`.
- network-1 and network-5 to network-10, with every share of liars and every input that they had. Six ran on the present version of their harness, which is `known_bugs/world.rs` in the host's tests, and network-8 needed a field removed.

In network-1 the times were the same with and without the attack. In storage-2 the script may stop early, where a member says that it has not recovered.
The other 18 were not run again. Of those, the ports were compared with the originals by reading, in most cases only the test's own function.
