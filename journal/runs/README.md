# Runs and reviews

These entries record measurements, trials, reviews and changes to tests, including those that failed. [The journal's first page](../README.md#words-in-the-measurements) explains their words.

## The protocol

- [From a real attack to the last of 40,000 hosts](real-path-at-forty-thousand.md): where the time goes with nginx, Redis and OpenSSL, in 0.3.0 and with the search in rounds.
- [The real path, with the scout and the voucher](real-path-with-vouchers.md): little gain at 40,000 hosts, and 295 servers that variants of one bug ended.
- [40,000 and 160,000 hosts on 480 cores](crowded-at-forty-thousand.md): the voucher gains 35 ms, and thirty bugs still collapse a slow machine.
- [The real path, with rewinders that are ready](real-path-with-ready-rewinders.md): 90% of 40,000 hosts in 290 ms, and Redis servers that were still lost.
- [500,000 real hosts](half-a-million-real-hosts.md): 90% in half a second, and the machines that starve their hosts. It has 160,000 too.
- [This version on clusters](final-clusters.md): the collapse old and new in turn, real servers, 160,000 and 500,000 hosts, and real faults among 40,000.
- [Confirming first, measured](confirm-first-measured.md): that design against ordering first, and delivery against gossipsub.
- [Sweeping the joined protocol](sweeps-after-the-merge.md): what failed once the pulse, vouchers and the new intake ran together, and three costs that one liar could raise.
- [Attacking the vouchers](attacking-the-vouchers.md): an old voucher could lose a confirmed signature, and a racy input could keep a true one out.
- [Attacking the last changes](attacking-the-last-changes.md): a revoked signature came back for a moment, and one liar could hold up a host that was far behind.
- [The new protocol under load](load.md): its runs on real cores, and why one burst is the slowest. [The benchmarks before it](benchmarks-before-the-pulse.md) are kept too.

## The sandbox and real servers

- [The signature trials, run by run](signature-trials.md): each trial on real parsers found a miss when it was first run.
- [The tests that went with the proxy and with activation](ported-proxy-tests.md): each with its port, or the reason why it has none.
- [Harnesses in the native engine](native-harnesses.md): the gate, at which they and the protected servers let no more variants through than the twin.
- [The tests of the WebAssembly engine](ported-tests.md): each with its port, or the reason why it has none.
- [Blind bugs in whole servers](blind-servers.md): the first run stopped and contained 18 of 19, and blocked no legitimate request.
- [Six real servers, and four test suites](six-servers.md): what live attacks and fully armed test runs found.
- [Six more servers](six-more-servers.md): PostgreSQL, OpenSSH, BIND, Postfix, Dovecot and PHP-FPM, behind logins and across programs.
- [Four untried servers](four-untried-servers.md): uWSGI, Knot DNS, FreeRADIUS and OpenLDAP, by the manual alone.
- [Three real servers](real-servers.md): nginx, Redis and OpenSSL, tested against the native servers and against ModSecurity.

## Testing, and what it found

- [Testing after 0.2.0](testing-after-0.2.0.md): fifteen independent tests, the check of every promise, and the leads that nobody has followed.
- [Testing after 485952e9](testing-after-485952e9.md): fifteen more tests, a second check of the promises, and their leads.
- [Testing after 35448d4e](testing-after-35448d4e.md): three more tests, what the next fixes cost, and their leads.
- [The audit and the cases, without the twin and the proxy](ported-cases.md): each one that was deleted or changed, and why.
- [40,000 hosts in the simulator](forty-thousand-simulated.md): the deadlines with ten traitors, and up to 99% of the hosts silent.
- [40,000 real hosts with native replay and the pulse](forty-thousand-native.md): the slowest machine sets the last host.
- [The first fleets](lab-first-runs.md): the first runs on real processes, and their misses. *Superseded.*
- [A hundred outbreaks](hundred-outbreaks.md): what broke in long runs at 40,000 hosts. *Superseded in part.*
- [The final audit](final-audit.md): aiming the audit at limits, races, the network, local users and the proxy, and what that found.
- [The fixes after the final audit](final-audit-fixes.md): a backlog behind dead witnesses, hosts that never pruned, and a revocation of the wrong entry.
- [Reviews from the attacker's side](review.md): what six reviews found, and what is still open. *Superseded in part.*
- [Reading it as a newcomer](read-through.md): three faults that the tests had missed, and the two commands on a bare system. *Superseded in part.*
- [A trial of the quick start](quickstart-trial.md): where a new user stumbled.
- [Trials by authors who had not seen the code](trials.md): every run of the blind and independent trials, and the cause of each miss.
- [The review of cumulative certificates](cumulative-review.md): two defects that a second reader found, and why no test had.
- [The review of looking ahead](lookahead-review.md): three ways for liars to hinder it, and a failed sync that lost earlier writes.
- [Trying to break the fixes for wrong answers](review-of-wrong-answers.md): two faults that those fixes brought in, and what held.
- [Using the native engine from its manual](review-of-native-engine.md): a stall, a leak, a missed attack and a crash, and what held.
- [Tests that were changed](changed-tests.md): every change to an existing test, with a second reader's verdict.
- [The last long checks](last-checks.md): the models, fresh seeds, the planted bugs and the fuzzers, with their commits.
- [The review's first reproductions, run again](first-reproductions.md): which of an outside review's scripts hold since the fixes, and which could not be run.
- [Attacking the pulse, the aggregates, the vouchers and the claims](attacking-the-new-protocol.md).
- [Tests that were changed after the outside review](changed-tests-after-review.md).
- [What the fixes after the review cost](cost-of-the-fixes.md).
- [Suspicions](suspicions.md).

## Earlier results

- [The history of the benchmarks](benchmark-history.md): every measurement that a newer one has replaced.
- [Checking running servers from outside](checking-servers.md): replies that show undone work, and what the first runs found.
- [The history of the audit's runs](promise-history.md): every earlier check of the promises, with the runs that failed.
- [The benchmarks before the pulse](benchmarks-before-the-pulse.md).
- [The benchmarks before the final figures of 0.4.0](benchmarks-of-many-commits.md), from several commits.
- [The changes in detail](changes-in-detail.md): every feature and fix that the changelog sums up, and those before 0.1.0.
- [The examples' trials](example-trials.md): counts and times of fourteen real servers, from several commits.
- [Following the manual](following-the-manual.md): the Debian package from a fresh clone, an upgrade from 0.3.0, and files as users save them.
- [An operator's evaluation, repeated](operator-evaluation.md): five real servers, upgrades, systemd, Docker, Kubernetes, NAT and recovery.
- [A new reader's check of the manual](reading-the-manual.md): what the product contradicted, and the records of attacks.
- [Thirty untried servers](twenty-servers.md): which of them worked, and why the rest did not.
- [Real projects' own tests](real-projects-suites.md): PostgreSQL, CPython and lighttpd, plain and protected.
- [What the fixes of 0.3.0 cost](cost-of-0.3.0.md): deadlines at 2,000 hosts, and a protected server's speed, against 0.2.0.
- [Testing after 53bc130f](testing-after-53bc130f.md): what independent tests found, and their leads.
- [Testing after 97854cde](testing-after-97854cde.md): the same, and the check of every promise at a48450c7.
- [Testing after 0.3.0](testing-after-0.3.0.md): twelve finds in the new mechanisms and around them, a mixed fleet under faults, and three parts of the check of the promises.
- [The final check of the promises](final-promise-check.md): each promise of 0.4.0, how it was checked, what broke, and what was not checked.
- [Attacking the hard cases](attacking-the-hard-cases.md): two leaks, a hang and a server that refused everyone, all mended before a release.
- [Testing the redesigns of 0.4.0](testing-the-redesigns.md): nine finds, five of them leaks, and what held of vouchers, streams, logins and the quiet level.
