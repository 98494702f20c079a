# When work is committed

Work is committed, and never undone, once anyone else may have seen it. A reply commits all before it, except that answered requests may run again while nobody else can have seen or changed anything that they used. We kept that search by prefix and made it sound, because deleting it lost acknowledged work and ended more workers.

## The problem

Independent tests found that a rewind [ran answered requests on others' data](../bugs/answered-request-runs-again.md), [crossed read locks](../bugs/rewind-crosses-read-lock.md), [deadlocked](../bugs/search-mishandles-locks.md) and [cut requests short](../bugs/request-is-cut-short.md). Most of that came from the search, which finds an attack that shares a read with answered requests.

## The rule, and why it holds

1. **Unanswered work may be undone if nobody has seen it.** Others see it through a system call or a lock. Such a call commits. A released lock with stores under it is taken back, and its count must show that no conflicting thread has had it. Nor may another thread have used an atomic or volatile variable that the work has changed. The result is a run in which the read failed.
2. **Answered work may run again if it is sealed.** It must have used no file, and no atomic or volatile variable if there are threads, and its process must have no shared mapping, except an anonymous one before any fork or thread. Then others can reach its data only through its locks. The thread takes them all, even those under which it only looked, and none may have been had since. So the second run starts from the same data, gets the same clock readings, and ends before anyone can look. If it still answers otherwise, the worker ends, and only private memory is lost, as in any crash.
3. **Otherwise the attack runs on,** and its client is dropped. That undoes nothing.
4. **A reply that has arrived is failed only if the worker would otherwise end, the search has shown it to be [the attack's own](../bugs/sent-reply-is-failed.md), and nothing lasting has followed it:** no lock, no atomic operation, and no store but to the thread's stack and to new blocks. Anything else may be acknowledged work.

One gap remains: step 1 misses [a plain or unchecked read with no lock](../bugs/unlocked-store-is-undone.md).

## The options

The differential test attacks 600 servers: five shapes, four ways to lock, three ways to reply, five points in a request, and an overrun or a null pointer. A case is wrong if no plain run explains the other client's replies and the files, if it hangs, or if the attack is answered.

| Design | Wrong | Workers ended |
|---|---|---|
| 0.2.0 | 72 | 165 |
| Every reply commits (the commit "Try letting every reply commit") | 14 | 98 |
| **The sound search** | 0 | 63 |

Most of 0.2.0's wrong cases were attacks that it answered. All 14 of the second design's had work that followed its reply.

`examples/run contain --seconds 2` did not tell the two designs apart. With either, memcached, nginx with TLS and gearmand lost no request and no worker in 6,000 attacks.
Redis without its hook died 128 times in 3,000 attacks with 0.2.0, 138 with no search and 61 with the sound search. Those are single runs on a busy machine, where the time to restart decides the count.

A wider test, `containment/histories.rs`, draws from ten shapes, six ways to lock, eight to store, five to reply and six faults, with another client's requests in the same turn. It had no wrong case in 40,000 fresh seeds, of which 12% ended the worker. On 0.2.0, no plain run explained 8 of 2,000. It has no TLS, datagrams or back ends, and one attack in each case.

## Wrong guesses

- We first failed the last reply whenever the work was not sealed, and left work that follows its reply out of those cases of the test. An independent attack lost a deposit that way, so steps 3 and 4 changed places. The second design was measured before that, which would have mended its overruns but not its null pointers. With those cases in the test, 0.2.0 has 75 wrong and 163 ended, and that code none and 80.
- We then failed replies over any private memory, since ending the worker loses that too. But that loss is silent, and a second attack found four more ways into it. Step 4 was narrowed, and work after a reply entered every case. The test now has none wrong, and 134 workers ended, where 0.2.0 has 90 and 170.
- We hoped to let relaxed additions run again, as mere statistics. They can be votes.

## What it costs

- Behind a reply that is long or not sealed, an overrun now runs on where it used to be undone. Its client is dropped, but its stores stay.
- There, a fault that cannot run on ends the worker unless it comes before any lasting store and the server heeds a failed reply. Many such servers used to live, so most of the rise from 63 is this rule's cost, and not the new cases'.
- An armed echo of 100 bytes over TCP took 0.34 to 0.44 s of user time for 200,000 requests, where it took 0.20 to 0.29 s, beside about 2 s in the kernel. That is five alternating runs, and includes [staging the input](../bugs/stopped-input-stays.md).
- dnsmasq's worker ended once, in the first 600 attacks on an early build of this design. We did not find the cause. It did not recur in 10,600 more attacks with that bug, or in as many on 0.2.0.
