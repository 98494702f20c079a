# Formats have true versions

Every stored file and the wire have a number, and a program refuses a number that it does not know, by name, without touching the file.
The program's minor version rises with every step of every format, and a test enforces that.
Samples of what each release stored are in the repository, and every commit must open them.

**The problem.** Between b254e36 and 388460d0 the store's frames and the messages changed, and kept their numbers. Both builds printed `0.1.0`.
A new agent on an old store took all 1,912 bytes for damage, appended to them and answered 503. A mixed fleet dropped packets as `malformed`, `cordon status` called a healthy fleet paused, and Ansible saw no upgrade.

## The store

| Option | Verdict |
|---|---|
| Raise the frame's version to 2 | No. 388460d0 is released with 1, so it would need a migration that changes one byte, and b254e36's store would still look like version 1 |
| Refuse any store with no intact frame | No. A host with a ruined disk, or a wrong `disk.key`, must still start |
| **Recognise b254e36's first frame by its own check** | Chosen. It is exact, and costs nothing when the first frame is intact |

A frame of another version is recognised by its keyed checks, and another layout of frames by the folders' numbers. We first also refused any file that had no intact frame and began with another version byte.
That was wrong: in 2 of the simulator's 1,300 seeds a power cut garbled a file's only frame in just that way, and the host could not start. The fuzzer found it too. Only authenticated bytes may now keep a host from starting.

We had assumed that a record of an unknown kind was always refused. That was false for blocks: the scan decodes only their start, and the later read took an unknown kind of entry for damage.

## The small files

Snapshots, anchors, notes and keys had no number. Giving each a heading would need a migration of a dozen files, some of them overwritten in place, and would end any rollback to 0.1.0.
So each of the two folders has one number, in a file `format`. Format 1 is the absence of that file, so nothing is written, and no damage can turn a 1 into another number.

## The wire

A host of version 2 drops version 3 in silence, so `cordon status` cannot learn anything from its own messages. But discovery was unversioned, and an old host still answers `Hello`.
That query is now frozen, an answer names its version, and the old first byte of an answer means version 2. The status spends one more reply timeout on this, and only if a host was silent.

Speaking both versions would allow a rolling upgrade, but would keep two shard sizes and two numberings of messages. We chose one restart of the whole fleet.

Later releases [only add kinds of message](../../docs/formats.md#changing-the-wire). A second compilation would cost CI minutes, so the test's own program plays the next version: the agent, with a wrapper on its sockets that sends and reads one more message. It takes 4 s.
The same test passed once with a true second build, patched to have a new variant of `Message` and to report another version. `cordon status` and `cordon host list` showed both versions.

## The version

A table that a test compares with the code is not enough, as one can edit both and keep the version. So the test also requires the minor version to rise by at least the sum of the formats' rises.
Nothing mechanical notices a changed message that keeps its number, apart from the protocol's vector. For stored data, the samples do.

## The samples

A hand-built store would test only what its author thought of. `testing/samples/make` instead has the released program run a fleet through every command, and kills the members in the 200 ms between confirming a signature and ordering it.
The sample has 3 MB, mostly copies of four modules that Git stores once. A drill would have added a module of 2.8 MB to every host, so it is left out. The test takes about 7 s.
