# What `fscanf` has read of an attack outlasts the rewind

Ids: undo-114. Fixed.

**Found by** a review of the runtime.

**How it showed.** A server scanned a client's number into a global. After the rewind the call failed, but the global had the attack's value. By reading, `getline` leaves the attack in its buffer too.

**Cause.** The checkpoint follows the call. Other reads [are staged](stopped-input-stays.md), so that what they displace can be put back, but these are not.

**The fix.** On a client's stream, the C library now reads into the runtime's memory, which is then exchanged with the program's targets. A rewind exchanges them again. Text is read with `%ms`, so it may have any length. This also holds for a read that began while the server was dormant.

Saving the variables beforehand would not do. A `%s` has no known length until it has been read, and another thread may change a variable while the call waits.

**The cost.** Each such line, and each field of text, takes one more allocation and three copies. That was not timed. A scan of wide text commits, so an attack behind it runs on or ends the worker. A jump out of the call from a signal's handler leaks its blocks.

**Tests.** `containment/scans.c`. Two of its scenes compare 25,000 random reads with the C library's own.
