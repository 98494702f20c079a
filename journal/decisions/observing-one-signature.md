# Observing one signature

An operator who doubted one signature could only revoke it, which counts nothing, or observe its whole service, which stops nothing. Two commands in the log now say which hosts only observe a bug, or each new one.
Nothing here was timed, and we built only the last option.

| Option | Against |
|---|---|
| Make `cordon override --entry` count | It needs root on each host, and misses hosts that join later |
| A field in `Service`, or in `Observe` | It changes the bytes of stored logs and checkpoints |
| **New commands, whose state ends a checkpoint only if there is any** | A log that has one needs this version |

- The state goes by a bug's first name, so it follows the bug's moves. A revocation clears it, so a bug that is confirmed again starts afresh.
- A bug is new if the log lacked it when the default was turned on. A host can tell that from a certificate alone, so it does not block while it waits for the entry.
- Observing is a lift, like a revocation. It is synced before it is obeyed, so no restart brings a block back.
- A server stays armed for an observed name. A fault with exactly that name goes ahead even if another signature covers it, as with an override.

Only servers' faults are counted by signature. A harness's guard answers `would_block`, and counts that by service. The tests are `servers/observing.rs` and the ledger's `builds.rs`.

**Fixed: operator-82.** `cordon status` and `cordon log` called a covered variant "only observed", and `check` allowed it between its confirmation and its entry, since the guard forgot which bug a certificate was for.
All now ask `Services::observing_groups`. The tests are the agent's `guard/tests.rs` and the operator's `commands/observe.rs`.
