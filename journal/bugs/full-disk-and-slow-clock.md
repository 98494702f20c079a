# A full disk and a slow clock together cut a host off

Ids: core-12. Open.

An independent test of the core found it.

**How it shows.** With `keys` full and a clock 8 s behind, each signature comes 8 s late. The host stays `isolated`, and harmless requests are `unchecked`.

**Cause.** A message from a peer whose clock is ahead waits until `keys/fast-clocks` is saved, or until the host's clock has passed it.

**Why it is open.** The finding advises a limit of 100 ms on that wait. That would bring back [a datagram that is accepted twice](datagram-from-a-fast-clock.md), whose test has this very fault. Keeping both needs a note that can be written on a full disk, such as a file of a fixed size that is overwritten in place. There was no time to try that.

**Test.** The expected failure `disks/full_disk_and_slow_clock.py`.
