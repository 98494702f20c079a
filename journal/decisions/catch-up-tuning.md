# Tuning the catch-up and the restart

Each build's bugs are now kept in a table of shared buckets, and a host keeps the certificate that it checked by looking ahead instead of fetching it again.
With five smaller changes, that cut a host's CPU by about a sixth for a catch-up and by a tenth for a restart.
The aim was a quarter of each, so it was missed, and nothing here has been measured at 40,000 hosts.

## A last round of tuning

### The problem

At 40,000 hosts, 83 to a core, a datacenter that was 10,000 signatures behind was current after 6.5 s, where 5 s is promised. After a power cut of the whole fleet, the
slowest host took 5.8 s. Both are bound by CPU, so each millisecond that an ordinary host spends costs 0.1 s.

### The measurements

The fleet had 1,000 hosts on one shared and heavily loaded machine, so times are only a guide. For the catch-up, 166 hosts that were 10,000 signatures behind shared two cores.
For the restart, 161 hosts with a full log were killed and started on two cores. Each figure is the median host of one run. The catch-up's runs alternated between the two builds.

| For each host | Before | After |
|---|---|---|
| Catch-up, CPU in ms | 41.5, 33.5, 35.2 | 32.7, 27.6, 32.0 |
| Catch-up, page faults | 558, 559, 560 | 486, 488, 485 |
| Catch-up, kB received | 813, 758, 761 | 606, 579, 576 |
| Catch-up, seconds until all were current | 4.00, 3.18, 3.37 | 3.17, 2.69, 3.17 |
| Restart, CPU in ms | 17.8, 17.8, 17.3 | 15.6, 15.6, 16.4 |
| Restart, page faults | 691 | 683 |

These hosts start just before they catch up, so they also run a recovery query, which a host that was only cut off does not. The restart has no outbreak after it.

### What was kept

The changes were measured together. The figures for single changes come from profiles and from a trace of the messages received.

- **The certificate from looking ahead is kept.** Claims to a later committee's certificate piled up during the catch-up, and at the handover the host asked every
  claimant at once, 45 in one trace, for a certificate that it had already checked. A host now receives 32 copies instead of 70, and checks one certificate fewer.
- **`BugTable` replaces a B-tree.** Adding 10,000 signatures fell from 1.9 to 0.8 ms. A block with one signature now copies one bucket of 256 and not the whole table,
  which should help each outbreak on a full log (reasoned). The encoding is unchanged.
- **`certify_all` leaves the signatures out of its copy of the chain,** unless the page has a command.
- **Confirmed signatures are pruned once for a run,** and not after each covered block. That had cost 1.6 ms.
- **Link keys are derived on the Edwards curve,** which has vector code. That fell from 3.0 to 2.2 ms in a catch-up. A test compares the keys with X25519's.
- **A frame of the store is hashed in one piece,** and **a host with a log skips the dummy certificate.** Both act on the restart, and were not measured apart.

### What failed

| Option | Result |
|---|---|
| Ask a sender in the same datacenter for one page at a time, and count that as an active pull | Pages took 248 to 255 kB a host with it, and 245 to 246 kB without. CPU was lower in all three pairs of runs (by 1.1, 6.9 and 1.4 ms), which the bytes do not explain and the machine's noise can. It was added in "Spend less CPU on catching up and on restarting", and removed in "Remove two changes to paging and reading that measured no gain" |
| Give a sender credit for each entry instead of each block, up to 200 ms | No fewer bytes, and `near_liars_that_drip_true_blocks_do_not_set_the_pace` failed, because the host never turned from a distant sender to a near one |
| Scan the store in pieces of 64 kB instead of 256 kB | The same faults, probably because the heap reuses that memory anyway |
| Map modules with `MAP_POPULATE` | The same faults and CPU |
| Make the API's polls cheaper | A poll on a new connection costs a host 148 µs, of which building the status is 4%. System calls are 44%, and the rest is spread over the libraries. Nothing was changed |

### What we guessed wrong

We took the surplus bytes for hedged and overlapping pages. On this fleet, pages are only 245 kB of the total, against 210 kB at best, and the surplus was certificates of confirmation and of
freshness. Its senders have idle cores, however, so it may not show the hedging of a crowded fleet. One page at a time is still worth trying there.

Not tried: ending a pull's wait on a `Have`, ignoring the height in a certificate from a host that is only looking ahead, and faster checks of several certificates at once.
