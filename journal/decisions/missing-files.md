# What a missing file means for a server's replay

A miss does not end a server's replay. If a fault follows one, the input is replayed with the file there, and the fault counts only if it comes again. So a doubt that has nothing to do with the fault excuses nothing.

[A later decision](full-machine.md) replaced the lists of missed files, and the test of whether a client chose a path.

**The problem.** [A file that the owner forgot](../bugs/server-misses-a-file.md) got harmless requests signed. But real servers miss files all the time, and clients choose many of the paths.

| Option | Result |
|---|---|
| End the replay at a miss, as for a harness | Reasoned. An attacker would ask for a missing file first, and never be signed |
| Doubt every fault after a miss in start-up | Two of the six example servers miss files there, so they would have no protection |
| Look whether the building machine has the file | Reasoned. That machine is often not a server |
| **Replay again with an empty file** | Chosen |

**Rules that were not obvious.**

- A miss inside a packed folder is real, so a bug on the path for "not found" is signed.
- So is one for a path that the client chose. To tell, a letter of the name is changed in the input, [in several ways](../bugs/client-chosen-path-hides-a-bug.md). Merely looking for the name in the input would let a liar add it.
- For start-up only crashes are doubted. An empty file on a search path can switch a feature off, and would cost every overflow behind it its signature.
- The first version gave every missing variable a value, and doubted a crash that then went away. That was wrong: a variable such as a password makes the server turn the attack away. Now the crash must also stay when the value is a wild pointer, which shows that the program uses it unchecked.
- `/tmp` and `/run` are in every bundle, and were at first taken for packed folders. The test that found the bug kept its file there.

**What remains.** An empty file says nothing of a fault that only its real contents avoid.
