# A long message never crosses a slow, lossy or reordering path

Ids: stress-2, stress-6, stress-13, core-14, liars-1. Fixed.

**Found by** independent tests under stress, of the core, and with lying hosts.

**How it showed.** A 1 MiB exploit was never confirmed across 200 Mbit/s with 20 ms of queue (stress-2), with 5 ms of jitter (stress-6), or while 70 liars sent stray shards (liars-1). Across the same queue `cordon audit` said that a true signature had no evidence (stress-13). At 7% loss a wiped member never copied 4 MB of evidence (core-14).

**Cause.** A message arrived whole or not at all, and every repeat began afresh and lost the same part. The replay window held 128 datagrams, which a sender emits in under a millisecond. The reassembler dropped its oldest message, even while that was arriving.

**Fix.** The receiver [fetches the groups that it lacks](../decisions/fetching-lost-shards.md), and its sender meanwhile drops repeats. The replay window grows to 8,192, and is cut back every 5 s. The reassembler drops the message that is arriving most slowly, and takes 40 at once from a sender where it took 4. An operator's survey for evidence waits for replies that are on their way.

**Cost.** A host keeps up to 32 MiB of the long messages that it has sent, for 5 to 10 s. A liar can fetch what it was sent three more times. A lying holder can make an operator's survey for one signature's evidence last a minute. Both ends need this version, or else only the window and the reassembler help.

**Fixed later.** [A message of one group was never repaired](one-group-is-never-repaired.md) (stress-31), and [starved members dropped shards that they needed](starved-members-drop-needed-shards.md) (stress-32).

**Not done.** A host that lacks evidence is still silent, so the tools cannot tell that from a path that loses everything. The messages that wait for a note on a fast clock still have no share for each sender.

**Test.** `crates/protocol/link/tests/paths.rs`, and `testing/known-bugs/run stress-2` on real processes.
