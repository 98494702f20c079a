# The examples' trials

## Seven servers at b8dea819

Each was built from clean with a release program, and ran `trial` and `contain` once with `--seed 90417`, which nobody had used. Three ran at a time on eight cores of a loaded machine, so the times are only bounds. All 14 runs passed.
[The examples' page](../../examples/README.md#the-trials) has the variants' counts.

| Server | `trial`: ms until every server was armed | Other requests, all right | `contain`: attacks | Undone or given up | Ran on | Other requests, all right |
|---|---|---|---|---|---|---|
| `nginx` | 133 to 417 | 154,508 | 5,000 | 2,488 | 2,390 | 250,000 |
| `nginx-tls --sites 10` | 259 to 615 | 167,762 | 7,000 | 3,667 | 3,089 | 350,000 |
| `redis` | 154 to 372 | 117,642 | 7,500 | 6,984 | 0 | 375,000 |
| `openssl` | 243 to 770 | 81,315 | 2,500 | 2,252 | 248 | 2,500 |
| `memcached` | 143 to 579 | 111,851 | 4,000 | 4,000 | 0 | 200,000 |
| `gearmand` | 123 to 452 | 121,360 | 4,000 | 612 | 4,341 | 200,000 |
| `dnsmasq` | 88 to 320 | 113,782 | 1,500 | 1,500 | 0 | 75,000 |

`contain` does not filter its attacks, so some make no fault or only a short read. gearmand's `dropped-function` is counted about twice for each attack. No fault went ahead undecided.

## Earlier trials

These tables stood in [the examples' page](../../examples/README.md), which says what each trial checks. They come from several commits.

| Server | Bugs | Variants that got through | Legitimate inputs blocked | Requests lost under `contain` |
|---|---|---|---|---|
| `nginx-tls --sites 10`: four workers, without its later hook | 7 | 0 of 392 | 0 of 500 | 0 of 350,000 |
| `redis`, with `redis/hook.patch` | 5 | 0 of 350 | 0 of 500 | 0 of 375,000 |
| `openssl`, without its later hook | 5 | 0 of 350 | 0 of 500 | 0 of 2,500 |
| `memcached`: threads | 4 | 0 of 364 | 0 of 500 | 0 of 200,000 |
| `gearmand`: C++ and threads | 4 | 0 of 364 | 0 of 500 | 0 of 200,000 |
| `dnsmasq`: UDP | 3 | 0 of 357 | 0 of 500 | 0 of 75,000 |

The counts are from single runs with `--seed 6211`, [before 0.3.0](../runs/six-servers.md). This version has passed the same trials with 7 variants each, and [the benchmarks](../../docs/benchmarks.md#from-a-real-attack-to-every-armed-server) have its times.
With 300 sites, `nginx-tls` [takes about as long](../bugs/late-live-detections.md). With `--no-hook`, the evasions [can end Redis](../decisions/containment.md#redis-without-its-hook).

## Behind encryption, and in a worker

These had one trial each, with a debug build on a heavily loaded machine, so their times are only bounds.

| Server | Where its bugs are | From attack to immunity, ms | Variants that got through | Legitimate inputs blocked | Other requests lost |
|---|---|---|---|---|---|
| `haproxy`, with `haproxy/hook.patch` | Behind TLS with its own BIO: a request, and a back end's answer | 366 and 1,182 | 0 of 14 | 0 of 10 | 0 of 16,214 |
| `exim` | Behind `STARTTLS` with GnuTLS: a greeting, and a subject | 503 and 2,153 | 0 of 14 | 0 of 10 | 0 of 12,984 |

A variant counts as stopped here even if its request ran on.

## Behind a login, and across programs

Each live server has its own key and accounts, and its build has throwaway ones. `trial` also fails if one of the recipe's `SECRETS`, such as the attacker's password, is in the fleet's evidence. None was. These had one trial each, in the same conditions, and [the journal](../runs/six-more-servers.md) has the others. The first two rows are from [a release build on four loaded cores](../decisions/session-snapshots.md#measurements). `lab` refuses them.

| Server | Where its bugs are | From attack to immunity, ms | Variants that got through | Other requests lost |
|---|---|---|---|---|
| `postgresql` | Behind TLS: the first packet, and a query after the login | 1,096 and 2,245 | 0 of 14 | 0 of 3,413 |
| `openssh`, with hooks | Behind its own cipher: a user's name, and a variable after the login | 551 and 1,111 | 0 of 14 | 0 of 5,860 |
| `bind`, with hooks | Datagrams, on libuv's threads: a name, and an option | 525 and 378 | 0 of 28 | 0 of 21,040 |
| `postfix` | Behind `STARTTLS`: in `smtpd`, and in `cleanup` | 1,512 and 1,157 | 0 of 28 | 0 of 6,678 |
| `dovecot` | Behind TLS: in `imap-login`, and in `imap` after the login | 613 and 728 | 0 of 28 | 0 of 7,595 |
| `php-fpm` | In a worker: a parameter, and a function that only customers' scripts call | 458 and 581 | 0 of 28 | 0 of 9,188 |

No legitimate input was blocked. The recipes list no `allocators`, so an overrun inside the servers' own pools is not checked.

## What becomes of an attack

Each row is one run of `contain --seconds 2`, with a debug build on a loaded machine. No server died, and no other client's request was lost or wrong.

| Server | Attacks | Undone | Ended their own worker | Ran on | Other requests |
|---|---|---|---|---|---|
| `haproxy` | 800 | 800 | 0 | 0 | 40,000 |
| `exim` | 800 | 0 | 800 | 0 | 40,000 |
| `postgresql` | 400 | 200 | 0 | 200, whose workers then gave up on SIGTERM | 20,000 |
| `openssh` | 400 | 400 | 0 | 0 | 20,000 |
| `bind` | 400 | 400 | 0 | 0 | 20,000 |
| `postfix` | 800 | 0 | 800 | 0 | 40,000 |
| `dovecot` | 800 | 200 | 600 | 0 | 40,000 |
| `php-fpm` | 400 | 200 | 200 | 0 | 20,000 |

"Undone" includes what a hook gave up. The recipes of Exim, Postfix, Dovecot and PHP-FPM [ask for their workers to be ended](../../docs/server-reference.md#what-happens-to-a-stopped-request).

## The eight in full

A release build of b8dea819 ran `examples/run trial` and `contain` with `--seed 80317`, and otherwise the defaults. Several ran at once on four to six cores, beside compilers. Each server was built in a fresh tree, with `ccache`. [The examples](../../examples/README.md#behind-a-login-and-across-programs) have the results. The trials had 48,783 to 205,145 other requests each.

- **Postfix failed at first.** Its bug in `cleanup` got no signature in four runs with two seeds, though ecf1c936 signed it. [A new guard against leaks](../bugs/token-that-spares-a-dial.md) withheld the evidence. Its row is from a debug build with the fix, 75cc1633. The other seven were not run again with that.
- **Postfix's `contain` did not finish with the default 5 s,** with or without the fix. The kernel counted 728 overflows of the listener's queue of 100. Then 14 clients had connections that the server lacked, and waited for its greeting with no limit. That is a fault of the rig, which we left. Its row is from `--seconds 2`.
- **Dovecot counted 426 and 484 of 500 attacks** on `long-mailbox`, alone and after a `NOOP`. An earlier run lacked five. We did not find out whether the others reached `imap`.
- **All 175 variants of PostgreSQL's `long-reversal` ran on,** which `trial` counts as stopped.
