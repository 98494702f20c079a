# A harmless request is signed if its key picks one of several missing files

Ids: verdict-110. Open.

**Found by** an independent attack on the sandbox's last fixes.

**How it showed.** A server opened one of four shards by a hash of the client's key. Every machine had all four, and the build had none. The guard blocked `get customer` and the fleet signed it, although the real server served it.

**Cause.** To learn whether the client chose a path, the replay changes the input's longest word. That led to another shard, and `is_renamed` takes any missing path of the same length for one that no machine has.

**Left to try.** Provide the renamed file too, and ask for many different paths from many renamings before believing that the client can choose freely.

**Test.** The case `key_that_picks_a_shard.py`, an expected failure.
