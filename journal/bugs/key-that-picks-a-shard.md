# A harmless request is signed if its key picks one of several missing files

Ids: verdict-110. Fixed.

**Found by** an independent attack on the sandbox's last fixes.

**How it showed.** A server opened one of four shards by a hash of the client's key. Every machine had all four, and the build had none. The guard blocked `get customer` and the fleet signed it, although the real server served it.

**Cause.** To learn whether the client chose a path, the replay changes the input's longest word. That led to another shard, and `is_renamed` takes any missing path of the same length for one that no machine has.

**Fix.** A path counts as renamed only if it differs from a provided one in the very letters that were put into the input. The longest word is no longer tried, nor is a word of under three bytes, unless it is the file's whole name. That [hid a bug](short-name-hides-a-bug.md), and [the full machine](../decisions/full-machine.md) has replaced it.

**Cost.** A real fault for want of a file whose name the server hashes or decodes [gets no signature again](client-chosen-path-hides-a-bug.md).

**Test.** The case `key_that_picks_a_shard.py`.
