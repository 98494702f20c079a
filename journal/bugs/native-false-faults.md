# Correct servers that fault when armed, or in a replay

Ids: checks-7, replay-9. Fixed.

**How it showed.** The twin's tests in `fidelity.rs` are correct C, and some faulted [in the native engine](../runs/native-harnesses.md). Real servers share both causes. None of [the six](../runs/six-servers.md) showed either.

| Id | Cause | Fix |
|---|---|---|
| checks-7 | A null pointer or a division by zero was raised before its signal, so a program whose handler recovers had a fault | A replay lets the handler run. The crash is withdrawn if that jumps, throws or changes the registers, and is otherwise a fault, however the handler ends |
| replay-9 | A replay let calls on files succeed that Linux refuses, and kept no modes. A program that relies on their errors took another path | Modes are packed and kept, and a call fails where the library knows that Linux would refuse it. Where it cannot know, a fault must come both when the call succeeds and when it fails |

The library cannot know whether the real machine has a folder that the bundle lacks, whether the server runs as root, or whether a lock's descriptor has been closed.

**Rejected.**

- Waiting only if the thread had called `sigsetjmp` was the first fix. It missed every other way to recover.
- Letting the handler run on a live server too. Many only report the crash, as Redis's does, so a detector would die of each null pointer. It holds the fault for the replay's answer instead, and no longer stops such a write by itself.
- Failing whatever is made in a missing folder. A server that opens its log for each request, and does not check the result, would then get a false signature.
- Abstaining after any doubtful call. That server would get no signature at all.

**Cost.** A fault after a doubtful call takes two replays. A null write that no replay confirms within the hold now reaches a detector's crash handler, as a null read always did.
In a live thread that has used `sigsetjmp`, a crash with no signature reaches the handler at once.

**Tests.** The last three in `servers.rs` of `cordon-replay`, the `recovering_from` cases in `idioms.c`, and the `whose_handler` cases in `bugs.c`.
