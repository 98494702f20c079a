# A worker outruns the note of its connection's registration

Ids: undo-303. Fixed.

**Found by** an independent test of the fixes for epoll, under load. Release 0.2.0 has it too.

**How it shows.** One thread accepts, and adds each connection to a worker's epoll descriptor. A request changes its own registration, and then trips a signed fault. Within 200 attacks, one ended the worker or kept its effects, in each of eight runs. None of 3,072 did so if the attacker waited 30 ms after connecting.

**Cause.** The wrapper of `epoll_ctl` noted a registration only after the system call, which had woken the worker. So the worker's own change found no earlier one to put back, and committed. The late note then overwrote the worker's.

**The fix.** The note comes first, and is taken back if the call fails.

**Test.** `testing/known-bugs/run undo-303`.
