# Evidence holds a token whose stand-in turns the server to a helper

Ids: verdict-540. Partly fixed.

**Found by** a tester, [while attacking sessions' snapshots](../runs/attacking-the-hard-cases.md#found). The older program that was its control has it too.

**How it shows.** A server lets a known token in at once, and asks a helper about any other. A real helper would let that client in too, so the attack does not need the token. The evidence has it whole.

**Cause.** The sandbox refuses the call. The trial then lacks the fault, which the search took to mean that the token was needed.

**Fix.** Each trial notes what it wanted in vain: a connection, a back end's answer, a process that replays lack, a system call or a file. Nothing is reported if a value would stay only on the word of such trials. What the faulting replay wants as often, or the server's timers with no client, is no cause for doubt.

| Option | Result |
|---|---|
| Join a server's dial to its own listener | Not built. It would sign this one attack, and leave every helper that is another program |
| Report nothing after any such trial | Rejected. A proxy dials for each request that has no fault, so it would get no signature at all. Only the helper's answer tells that dial from one which leads to the fault |
| **Report nothing if such trials keep a value** | Chosen. A value is six bytes in a row, of which a run of equal ones gives at most three. A word that the build has in any file is none, since every host holds the build. Nor is a number within 256 of a power of two |

**Cost.** On a server that dials for an ordinary request, an attack gets no signature if it needs such a value exactly, as behind a checksum. The first search that has such a word reads the build's files for it.

**The tester's second try** had 21 shapes, and five still leaked. Two were PINs with doubled digits, since we had counted a run once. One looked for a file that every request misses, since we had compared names and not counts. Those are fixed.

**The fix left Postfix's `cleanup` unsigned,** which its example's trial found. It dials after any message that has no fault, so all its needed bytes were in doubt. Two of those beside the search's own zeros then counted as a value. Bytes that the search has made up no longer count. Only that trial shows it, since four toy servers of that shape were all signed without the change. The tester read the change, and 27 shapes of token leaked no more with it.

**What is left.**

- The other two. The sandbox has other accounts and a shorter `/etc` than a real machine, and answers from those with no sign of a miss. The same goes for a miss that the server remembers from start-up, or from earlier in the request. Only the real machine could tell such a token from one that the fault needs.
- A token of up to five bytes, or one that is made of the build's own words.

**Tests.** `token_that_spares_a_dial.py` in `testing/known-bugs/cases/recordings/`. `token_that_spares_an_account.py` beside it is an expected failure.
