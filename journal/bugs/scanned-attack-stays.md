# What `fscanf` has read of an attack outlasts the rewind

Ids: undo-114. Open.

**Found by** a review of the runtime.

**How it showed.** A server scanned a client's number into a global. After the rewind the call failed, but the global had the attack's value. By reading, `getline` leaves the attack in its buffer too.

**Cause.** The checkpoint follows the call. Other reads [are staged](stopped-input-stays.md), so that what they displace can be put back, but these are not.

**Left to try.** Scan into the runtime's own memory, and deliver each field as `fgets` delivers its line. Saving the variables beforehand will not do, because a `%s` has no known length until it has been read.

**Test.** The expected failure `a_stopped_scan_gives_back_what_it_overwrote`, in `containment/scenes.rs`.
