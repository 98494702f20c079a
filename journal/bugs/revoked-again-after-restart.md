# A restart brought a revoked signature back

Ids: storage-18, outside-4. Fixed.

**How it showed.** A host obeyed a revocation, and was killed within 2 to 3 s or had its `data` restored. With no peer in reach it then answered `block` again.

**Cause.** An ordinary host wrote every block lazily, and a host that is catching up blocks by whatever log it has.

**Fix.** Before the guard obeys a revocation, the agent writes that block's height to `keys/revoked-BUILD-BUG`. It then syncs that file and the store at once.
A host that starts with a shorter log answers `catching_up` for that signature, until it has that block or is ready. It blocks by its other signatures as before.
A switch to observe-only mode and a state transfer may lift many signatures. Their height goes to `keys/last-lift`, and a host with a shorter log blocks nothing.

A power cut before those syncs end could still lose both the note and the block. So the guard allows no request that matches a lifted signature until the note is synced.
It waits for up to 1 s, and then answers `unchecked`, with the reason `disk_failing`. A service whose last signature was revoked is replayed until then too. Other requests are not affected.
The API's views, and `revoked` for a detection, also wait for up to 1 s. They then go ahead, since they state facts about the fleet's log, which no restart contradicts.

A first version stopped all blocking after any lost revocation or upgrade, so that a proxy with `--fail open` passed confirmed attacks.

**Test.** `testing/known-bugs/cases/disks/revocation_shown_before_sync.py`, `revoked_again_after_power_cut.py`, `revoked_again_after_kill.py` and `revoked_again_from_old_disk.py`.

**Cost.** Every host keeps one small file for each revocation, and makes three syncs for it. Just after a lift or a state transfer, those answers wait for two of the syncs.
A host whose log is below `keys/last-lift` passes attacks that its old log would have blocked, if its proxy has `--fail open`.

While a host's `keys` cannot be synced, `--fail closed` goes on refusing the requests that a revocation was meant to free.

**What we guessed wrong.** We had argued that no rule could close this. Take two hosts whose disks stop writing, which later lose power and start with no peer in reach. Only the first had heard of a revocation.
Their disks are the same, so both block or neither does. That is true, but it assumed that the first host had to choose between `block` and `allow` beforehand. It can say that it cannot vouch.
It then has no `allow` to take back, and after the power cut it is like any host that was down during the revocation: it blocks by what it knows until it has caught up.

**The option that we rejected** is to answer `catching_up` in place of `block` after every unclean stop. One crash or power cut would then open every confirmed bug behind `--fail open`, for as long as the host is cut off
or the committee has no quorum. It is also incomplete, because a disk that fails from the start cannot record that the agent ran.

## The rules moved into the host

They were spread over eleven of the agent's files, so the simulator never ran them. `Lifts`, in `host`, now says what to note, what is not synced, and what not to block by. The agent only writes the notes and waits. Its files are the same.
The simulator checks at every step that no host blocks by a log older than a revocation that it has obeyed. It has three planted bugs for that: `revocation-forgotten`, `lift-before-sync` and `lost-note-not-rewritten`.

The last was a real hole, which came to light in writing the checker. A power cut could keep a revocation's block and lose its note. The host then allowed the request, and blocked it again if its data was later restored.
A start now notes each lift among the blocks that it reads, if the note is missing. It does not read the blocks before its snapshot.

## A quorum that is one block behind

Seed 9,772,000,313 found another hole. A host that became ready dropped every note that its log had not reached, on the theory that its fleet had given up those blocks.
But a block is decided once 2f+1 members have precommitted it, and they may install it much later. The host lost the revocation's block to a power cut, three of four members answered with the height before, and it blocked again.

Those members had the block before, so a ready host lacks at most one decided block. It now keeps a note of that height.

If a fleet gave up exactly that block, the lift then held until the next one. So a host that is ready and still lacks the block asks the members whether they have voted on it, or lost anything.
Of a decided block, f+1 correct ones say so. The host drops the note once 2f+1 say neither. A flag in the freshness certificate would have been cheaper, but one traitor in its quorum could set it.
