# An attack drops the last client of a batch

Ids: contain-6. Partly fixed.

**How it showed.** A small server polls, reads from every ready client, and then runs their requests, all in one function. An exploit and a harmless request arrived in one turn.
The harmless client was dropped, and the record of the attack had its address, so fail2ban would have banned it. The exploit then ran on in an enlarged array, was answered, and got a second record.

**Cause.** A fault is blamed on the last client that the running handler has read from. That is right for a loop that reads and serves each client in turn, and the two loops make the same calls until the fault.

**What is fixed.** A handler that reads from a second client while the first is open and unanswered is *shared* until it returns or waits. Its records name no client, and `cordon_attempt` takes a checkpoint of its own in it, where it used to rely on the last read's.
So with the hook only the attacker is dropped. The cost is that a loop which serves each client in turn loses an address if an earlier client of that turn had sent half a request, or one that gets no reply.

**What is open.** Without the hook, the last client is still dropped. A shared handler could skip the first step of [containment](../decisions/containment.md), as one that has returned does.
That was not tried on real servers. An attacker could then keep the commoner kind of loop from rewinding, by sending half a request on a second connection, and the later steps end more workers.

**Test.** `testing/known-bugs/cases/servers/bystander_of_a_batch.py`. Its controls hold the fixed parts.
