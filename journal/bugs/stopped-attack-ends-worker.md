# A stopped attack ends its worker

Ids: contain-1. Partly fixed. Its expected failure is in `containment/spilling.rs`.

**How it showed.** In the audit's first run with real servers, about 990 workers ended with status 86, and 1,904 of 51,567 legitimate requests were lost with them.

| Cause | Fix |
|---|---|
| `sscanf` closed the undo log unless it wrote to variables of the same frame. A loop that began dormant has its variables in another frame, so a server that parses there could rewind only if it had started armed | The runtime follows the format, and logs just the bytes that may be stored |
| Taking a robust or process-shared mutex gave up the checkpoint | A rewind may release such a lock. Only releasing it with stores under it is final |
| An array aligned to over 16 bytes got no room to grow | It gets room with the same alignment |

With all three, one worker ended in the next run's 4,825 attacks. Each has a test in `containment/resuming.rs`.

**Held attacks.** That one attack had released a lock and was held for its signature, so its call had begun with no room.
In a later run three workers ended together. Each attack overran a global, came in one packet behind a request that had released a lock, and was held for 0.4 to 0.8 s. A claim on a lock lasts only 50 ms, and each server had other requests meanwhile.

| Option | Verdict |
|---|---|
| A claim that lasts through the hold | Not built. It stalls the other threads for up to 1 s, even for a harmless fault, and does nothing for a lock that processes share, or a write to a file |
| Move the global | Its address is in the code and in other objects |
| Enlarge the global for good | Later attacks would then be answered |
| **Let the access end in the variable's padding, and drop the client** | A global array that starts as zeros now has 32 KB of padding, which adds nothing to the file. The bounds stay, so each later attack is stopped too |

An overlong string stays in its global, and other clients' `strlen` would trip the signature for ever. So a read of what a stopped write has left there is no fault.

With that, seed 104 ended no worker in 8,729 attacks. In memcached 20 arrays get the room.
A run that also attacked globals after their own lock's release ended one worker in 9,069, on the heap. That attack had waited 0.9 s for a lock that a held request had. So as the last resort a write may also end in its heap slot's spare bytes.
Both runs were then repeated together on eight busy cores. They ended no worker in 16,885 attacks, and lost no legitimate request to one. Each missed a deadline of 2 s, and in each the judge missed one planted breach, of S1 or S5. [The plants were wrong](../runs/review-of-native-engine.md#the-audit-afterwards), and the judge finds the corrected ones in both records.

**A second free.** A later trial ended a Redis just as its signature arrived, at a second free outside the hook. Only a block in quarantine could be freed again, and this one probably had its first free before that.
A second free needs no bytes, so it is now always skipped. The test is `a_second_free_is_skipped_even_if_the_blocks_bytes_are_gone`.

**Redis's slow log.** On a loaded machine, one run of `contain` ended a Redis in `stale-name`, at a read of the freed name in `sdsnew`. The slow log copies a client's name there, after a command that took 10 ms. That command's attempt has committed by then, so the hook cannot undo the request.
With `slowlog-log-slower-than 0`, two cases of 100 attacks ended 12 workers at commit 97854cde, and 11 with the later fixes to containment, at that read or the one just before it. With the usual setting, 15 further cases of each ended none. It is the limit below, and is not fixed.

**A stale object that is released again.** At 40,000 hosts, variants of `stale-name` [ended 295 Redis servers](../runs/real-path-with-vouchers.md). The attack itself was undone. But `freeClient` then releases the stale name once more, with nothing to rewind to, so that use had to run on the freed bytes.
It could not if the signature named only the site. A long name is an object of another origin than the detector's short one, and points to a text. That pointer needed a stand-in, and none was given, since no signature would have stopped a read of its zeros.
It did not matter whether the variant had first used the name at an unsigned site: those ends were the same refusal. Nor could the use run on once the bytes had left quarantine, so an attacker had only to wait before leaving a busy Redis.

| Option | Verdict |
|---|---|
| Give the stand-in the origin that the signature names | Not built. That origin may be missing from the build, or be another signature's that is only observed |
| Keep a freed block's bytes while a sweep finds a pointer to it | Not built. Every named block would pay for sweeps, which the one-way addresses exist to avoid |
| Skip any function that returns nothing and frees its argument | It would skip a pool's job, whose caller then reports it as done |
| **Skip a second release** | Chosen. It extends the rule for a second `free` to the program's own functions, and needs no bytes. The function must start by counting the object down, or be named for releasing. All its effects must belong to the object |
| **Judge what a stopped block leads to as the stop was judged** | Chosen too, for uses that are no release, and for a release that was inlined. The block, and the freed blocks that it points to, get an *heir*: an origin that stands for that site and object. So a revocation still lifts them. There are 252, after which it is as before |

The first version went by the function's name alone. A tester at once had one skipped that also filled its caller's buffer, so the attacker was sent the last client's reply, and one that posted a semaphore, so the server hung.
An effect on the object is due once, and any other is due at each call. So the function may store only to the object, and pass only the object's parts to callbacks and to other releases. Those callees are still trusted by their names, since they may be in other files.

The tester then had `lock_release(text->lock)` pass for a release, which hung a server that used to run on. So a release is now skipped only if it cannot run, where the worker used to end, and such a name does not count. A callback that unlocks for the caller would still hang the server then.

Both rules have tests in `leaking.rs`, which fail without them.
The lab's outbreak of that bug alone, with 24 hosts, ten servers and seed 3, lost three servers before and none after the first version. With the last, the trial with `--seed 5527 --variants 7` passes.
With the other agents paused, so that no second signature could come, 14 variants ended four fresh servers before and none after. Three of those had first used the name at an unsigned site. That use still goes ahead after its hold.

**The narrowed rule missed Redis.** The next run at 40,000 hosts [lost 334 servers](../runs/real-path-with-ready-rewinders.md), to the eight variants whose name is over 44 bytes and is first used as the client is freed.
`decrRefCount` ran on, but `sdsfree` was then refused the header byte of the freed text. Both end in a tail call to `zfree`, which is in another file, and since 428cc629 the pass puts a call of its own before such a jump.
Two rules took that call for an effect of the program's: the narrowed one for releases, and the older one that lets a function read a header in order to free its block. The first version had hidden the second fault, since it skipped `decrRefCount`.
The tests had every function in one file, and we had not repeated the lab's outbreak after narrowing the rule.

Both rules now ask `preparesJump`, and neither is any looser about the program's own effects. Each has a case in `leaking.rs` that frees through `allocator.c`, and fails without the fix.
That bug's outbreak alone, with 16 hosts and seed 3, lost eight of 13 servers before and none after. With 24 hosts, each of 19 servers outlived all 33 variants, though three more signatures arrived meanwhile. It has not been run again at full size.

One run of that rig marked 42 legitimate requests as blocked. The lab judges by a server's count of stops, and all 42 came after a script beside it had begun to attack the same servers. The same script with legitimate inputs had none marked.
To check, we sent all 100 legitimate inputs to a server with the signatures from that bug's 33 variants, and it counted no fault. Without the lab's `FLUSHALL` between them, a few meet earlier sessions' keys and really do read past a string.

**A skipped release could hang its server,** if its callback would have unlocked for the caller.

| Option | Verdict |
|---|---|
| Skip no function that has a callback | It loses Redis, whose `decrRefCount` calls a module's destructor |
| Skip only a function that can return having just counted down | A caller that holds the last reference may still rely on the callback |
| Skip, and end the worker if the lock is still held at the thread's next wait | It misses a thread that first blocks on another lock |
| **Skip nothing while the thread may hold a lock** | Chosen. The worker then ends, as it did in 0.3.0 |

`held_locks.c` counts mutexes, read-write locks, semaphores, spin locks and atomic operations that could take a lock. A mutex that the thread has held at every wait for events does not count, since Redis keeps one from its start.
The cost is that a release under a lock ends its worker even if it would not have unlocked. Locks on files, and those of assembly or an unchecked library, are still missed. The test has five kinds of lock.

**Detectors and pools had no heirs.** Among 400 hosts, armed servers [took `keep-alive-header/016`](../runs/real-path-with-ready-rewinders.md) two or three times a run. We suspected the quiet level, and were wrong: those were the detectors.
That variant's header lies in a second part of nginx's list, so it is another object than the signature's. Its first read is at the signed site, is stopped, and runs on. Its second, of the next field, has another site too.
A detector gave no heirs, so that it would report such a use. But the use then waited for a second signature, and went ahead if that was late or the report was not reproduced. Other servers never noticed it, since a block in a pool's annex got no heir either.
Both now do, and so do the freed blocks that a pool's block points to. With 32 hosts, 24 detectors and seed 3, that bug's outbreak broke the promise three times before, and never after.
A detector of 0.3.0 lets that use go ahead too, so it was not new. The whole scenario with 400 hosts then stopped the variant five times of five, and lost no server. On its four cores it missed deadlines, and two long reads of `range-past-end` outlasted their holds.

**Ordinary chores.** Small servers do several things before a bug that closed the log for no good reason. After those, even a null pointer ended the worker. We chose these by reasoning, since no example dies of them.

| Before the fault | Now |
|---|---|
| A line for a log file | A file that was opened for appending, by a path with `/var/log/` in it, counts like standard error. The line stays, and may be repeated. A name such as `data.log` does not count, since it may be a database's journal |
| `fopen` for reading, `fgets`, `fread`, `fseek` and `fclose` | A rewind closes the stream |
| `inet_pton`, `getsockopt`, `mktime`, `asprintf` and about 20 more | They are modelled |
| A write that ended in a heap slot's padding | The request's own `strlen` then ended the worker. It may now read that back, as after a global, until the block is freed |

Three more were rejected. A read of zeroed heap padding broke the test against [made-up bytes](running-on-zeros.md). Room for a struct would let a request run on with fields that it had overwritten.
Room for every block of a named origin would take at least a page for each.

**The limit.** With nothing to rewind to, the worker still ends for an access before an object or beyond its padding, or a read past a heap block or a stack variable that has [no room](../decisions/stack-room.md). It also ends for [a read that could show a freed block](freed-block-is-shown.md).
Structs and initialised globals have only 16 to 256 bytes of padding. A loop is judged and counted at each access in the padding, and another client that writes there is dropped.

No design closes this for every program, since a stopped request can only be undone, abandoned, run on, or ended with its process.
It cannot be undone once the outside has seen it. It cannot be abandoned, since other clients would see its work half done, and only the program knows how to mend that, which is what the hook is for.
To run on rightly it must read back what it wrote. But the attacker chooses the length and memory is finite, so any room has an end. Skipping its writes [crashed Redis](../decisions/containment.md#the-problem).
A freed block is the same: its bytes cannot be kept for ever, and [made-up ones are acted on](running-on-zeros.md). A design can only choose the sizes, and pays for them in memory.

We tried a room of 1 MB in place of 32 KB, by changing only `CORDON_ROOM_BYTES`. The differential test then ended 258 workers in place of 123, probably since a stack can seldom spare that much, and an array then gets no room at all.

`containment/spilling.rs` holds the sizes from both sides, and `leaking.rs` the rule for freed blocks.

**Replies that vary.** If an attack shares a read with requests that were answered, those [may run again](../decisions/when-work-commits.md), and the worker ends unless their replies are the same. The second run therefore gets the first one's readings of clocks and of `rand`.
`an_attack_is_undone_behind_a_reply_with_a_random_number` holds that. A reply with the processor's own clock, or a new block's address, still ends the worker.
