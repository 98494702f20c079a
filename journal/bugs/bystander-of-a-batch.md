# An attack drops the last client of a batch

Ids: contain-6. Partly fixed.

**How it showed.** A small server polls, reads from every ready client, and then runs their requests, all in one function. An exploit and a harmless request arrived in one turn.
The harmless client was dropped, and the record of the attack had its address, so fail2ban would have banned it. The exploit then ran on in an enlarged array, was answered, and got a second record.

**Cause.** A fault is blamed on the last client that the running handler has read from. That is right for a loop that reads and serves each client in turn, and the two loops make the same calls until the fault.

**The first fix.** A handler that reads from a second client while the first is open and unanswered is *shared* until it returns or waits. Its records name no client, and `cordon_attempt` takes a checkpoint of its own in it, where it used to rely on the last read's.
So with the hook only the attacker is dropped. The cost is that a loop which serves each client in turn loses an address if an earlier client of that turn had sent half a request, or one that gets no reply.

**Without the hook,** the runtime has to find out whose input the fault needs. Only the last option was built.

| Option | Verdict |
|---|---|
| A shared handler does not rewind | An attacker could stop the commoner kind of loop from rewinding, by sending half a request on a second connection |
| Blame the client whose buffer was touched last | Most code is not checked unless the server is a detector, and requests are copied |
| Keep copies of the later reads, and hand them out again after a rewind | The kernel would not call those clients ready. If the program then took another path, they would hang |
| **The later reads only peek, and the batch runs again with inputs withheld** | One more system call for each such read |

The checkpoint stays at the first read, and the commit takes the other bytes from the kernel. At a fault, the binary search that finds a pipelined attack finds the first input that the fault needs.
Each of its runs is undone at the fault or just before its first commit. That client is dropped, and the rest run again.

- A withheld read fails with `EAGAIN`. A program with blocking sockets may give up that client, and the commit would end the run as if the client were guilty. So a second run gives it one byte, and the input is cleared if the fault comes in either.
- A read in a function of its own ends its handler. It still joins the batch if at most 32 stores were logged since the last read, which is too few to have run a request.
- A loop that gathers datagrams is shared by the same measure.

**Where the attacker's read cannot be undone,** the search clears the later clients, nobody is dropped, and [the later steps](../decisions/containment.md) contain the attack. That is so once another client of the batch has been answered.
It is also so for TLS, datagrams, `recvmsg` and processes with threads, whose checkpoint moves to each new read: another thread could be handed a client whose bytes are still queued.
A last client that cannot be cleared, because it was read through a `FILE` or has had its reply, is dropped only at step 5, when [the worker would otherwise end](stopped-attack-ends-worker.md).

**Under load.** A throwaway epoll server had twelve clients that split and pipelined their requests, and two that overran a stack array. Each cell is one run of 3 s, with about 23,000 requests and 640 attacks. No reply was wrong.

| The loop reads every client, and then | Innocent clients dropped, before | After | Attacks that ran on in an enlarged array, before | After |
|---|---|---|---|---|
| Runs and answers each | 2 | 0 | 657 | 626 |
| Runs all, and answers all | 39 | 0 | 291 | 117 |
| The same, having read each until `EAGAIN` | 488 | 0 | 605 | 4 |

None was dropped in 20 other shapes either, with threads or signals. One of those found a mistake of ours. A read that failed with `EAGAIN` no longer forbade a repeated run, but it committed in that run, which ended the worker. It now fails again.

**The examples.** `contain --seconds 2` then passed for Redis, memcached, nginx, gearmand and dnsmasq. With TLS, nginx lost 21 and 16 requests in two cases of `long-password`, and no worker was reported ended.
Builds shared the disk both times, and the second case took 56 s in place of 6. Single workers do block on that disk, but we did not prove that cause. No request was lost in 57 repeats, or in 46 cases of aa2868e5.

**An input of several reads.** The further reads of the checkpoint's own client take their bytes from the kernel, so that run could not be repeated, and step 5 dropped the client unheard. Peeking there would add system calls to every long request, and is unsafe with threads.
`sequel.c` now keeps a copy of their results. Just before that client would be dropped, the search runs without its input. If the fault still comes, the last run gets the copies, while signals and disarming wait. A run that does not ask for them drops the client after all, so no stream gets a gap. A client that is found guilty this way is not named.
That costs one more copy of such input, which was not timed.

**Still open.** The last client cannot be cleared if its further reads went through TLS or a `FILE`, peeked, or passed 2 MB. Nor can an input of one byte, if the program commits when a read fails with `EAGAIN`.
And a cleared input of several reads cannot be run a third time, with a block enlarged or an allocation failing. If the attack can be contained in no other way, as with a null pointer, that client is still dropped before the worker would end.

**Tests.** `testing/known-bugs/cases/servers/bystander_of_a_batch.py`, `containment/batching.rs` for the shapes of loop, and the scenes with several reads in `containment/owners.c`. The expected failure is `a_bystander_that_was_peeked_at_is_not_dropped`, in `containment/scenes.rs`.
