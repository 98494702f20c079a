# A full disk and a slow clock together cut a host off

Ids: core-12. Partly fixed.

An independent test of the core found it.

**How it shows.** With `keys` full and a clock 8 s behind, each signature comes 8 s late. The host stays `isolated`, and harmless requests are `unchecked`.

**Cause.** A message from a peer whose clock is ahead waits until `keys/fast-clocks` is saved, or until the host's clock has passed it.

**Fix.** After its first note, a host reserves 64 KiB in `keys/spare-clocks`. If the usual file cannot be replaced, the notes are written there in place. The finding advised a limit of 100 ms on the wait instead, which would bring back [a datagram that is accepted twice](datagram-from-a-fast-clock.md).

**What is left.** The wait remains if that write fails too: the disk is read-only, or copies on write, or was full at the first start, or over 900 peers are ahead. A host that can write nothing must either wait or risk accepting a datagram twice.

**Tests.** The case `disks/full_disk_and_slow_clock.py`, and the expected failure `disks/unwritable_disk_and_slow_clock.py`.
