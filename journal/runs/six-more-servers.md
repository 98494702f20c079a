# Six more servers

PostgreSQL 15, OpenSSH 9.2, BIND 9.18, Postfix 3.7, Dovecot 2.3 and PHP-FPM 8.2 each got two planted bugs, and all twelve were signed. Three servers met the target of 1 s for both. [The examples](../../examples/README.md#behind-a-login-and-across-programs) have the last trial of each, and [the decision](../decisions/throwaway-accounts.md) has the design.

**Method.** `examples/run trial`, with eight hosts and a debug build near 2a90b382. The machine's load was 150 to 700 on 32 cores, so the times are only bounds. The bugs' author knows the sandbox.
Only Postfix was compiled from clean by its finished recipe. The others were compiled by 694dc24a with the recipes' commands, and then patched and linked again by hand. PostgreSQL had `-fcordon-end-workers` on one added file.

## Every trial

Times are from attack to immunity in ms, in the order of the trials. A trial gives up after 15 s. Those marked * drew their variants without AddressSanitizer.

| Server | First bug | Second bug | What changed between them |
|---|---|---|---|
| PostgreSQL | none*, 5,860 | none*, 6,257 | A fault that needs no login no longer waits for the logins. The sandbox's database is smaller, and the search plays trials side by side |
| OpenSSH | 1,654*, 2,729, about 2,200, 1,416 | 6,182*, none (25 s), 7,355, 6,031 | The recovery hook, from the third on |
| BIND | 672*, 941*, 8,274, 525 | 710*, 658*, 2,738, 378 | The hooks. With none, `named` ended 8 times, and with the first, once |
| Postfix | 5,099*, 2,760*, 3,317, 1,512 | none*, none*, 3,169, 1,157 | Saved answers of back ends, and then nonblocking descriptors |
| Dovecot | none*, 1,363, 613 | none*, 1,511, 728 | The workers' variables |
| PHP-FPM | 414*, 892, 408, 458 | 683*, 1,402, 845, 581 | Nothing that stayed |

## What went wrong

- **A pipe's flags matter.** Postfix's `cleanup` reads a token from its master's pipe, and waited for ever because a replay's pipe was blocking. `watch` now says `nonblocking`.
- **`build` accepted workers that died in every replay.** Dovecot's did so for three reasons in turn, and only `strace` showed why. `build` now refuses such a worker, and shows what it printed.
- **Trying logins used up the search's time** on a PostgreSQL bug that needs none. They now get half of it at most, after the session as it was recorded.
- **`_FORTIFY_SOURCE` hid the ground truth.** It ended BIND and OpenSSH before AddressSanitizer could report.
- **A hook around PHP's whole script changed nothing,** since the runtime enlarges an overrun block before it calls a hook. It was dropped.

## What stands in the way of 1 s

A server that forks for each client is not rewound, so each trial is a whole replay. One of PostgreSQL takes about 250 ms of processor time, by `perf`. Its snapshot comes before its helpers are forked, so each replay runs the start-up process again. About half goes to the new backend, which has no cache file to start from.
The cure would be a snapshot of the session's own process, taken after the login and used only for a search's trials. [That was built later](../decisions/session-snapshots.md).

## Left to do

- Postfix's variants, and those in PHP's scripts, are stopped but run on. `smtpd` leaves its commands by `longjmp`, which no hook's work may do.
- A program that is not enrolled is a gap only once a detector has met a fault in it.
- Input that Dovecot hands on inside its own request, as when a client sends a command with its login, does not reach the sandbox's `imap`. This was not tried.
- OpenSSH's throwaway login has the framing of ChaCha20 and GCM. An attack after a login with a separate MAC needs a further one.
