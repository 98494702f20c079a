# What may leave in a transcript when time is short

A read leaves the host only if a replay without it has lost the fault, if it equals such a read, or if it has been overwritten. That holds for the faulting connection too. A search that cannot show this within its 10 s, and 60 s more for overwriting, reports nothing. [The search in rounds](search-in-rounds.md) has since replaced the steps and limits that are described here.

## The problem

Among n reads, only a replay that lacks just one can show that this one is needed, and an attacker chooses n. The first design therefore hurried through the faulting connection. But that connection may be [a proxy's](../bugs/requests-on-a-shared-connection.md) or [a victim's](../bugs/victim-of-a-stored-attack.md).

| Option | Result |
|---|---|
| Try the faulting connection's reads for 200 ms, and send the rest | Version 0.2.0. It sent out 30 of a victim's 1,500 requests |
| Report nothing unless each read has been tried | Reasoned. A few megabytes of random padding would keep any attack from being signed |
| Overwrite every byte that the fault does not need | Reasoned. It takes replays for each needed byte, and leaves evidence that an operator cannot recognise |
| **Overwrite reads in groups if there are over 64 different ones, and try each that remains** | Chosen. It sent out none of the 1,500. Padding is needed only for its size, so one replay clears all of it |

A stand-in has its read's length. Text is overwritten word by word. Any other stand-in keeps the words at either end that a neighbouring read has too, and a serial number between them, so a flood of commands with different keys still fills its table.

## Inside a needed read

A read can be needed [only for its number](../bugs/counted-requests-leave-the-host.md), or [only in part](../bugs/requests-on-a-shared-connection.md). So the third option was later added as a last step, by words to keep it cheap. Filler of one repeated letter is left alone. So was a lone line or datagram, until [that leaked a password](../bugs/requests-on-one-line.md). Cutting reads short was rejected by reasoning: an overflow that is cut to one byte would look fixed in a build with a larger buffer. For that reason, an overwrite must also keep the overflow's extent.

## Within the deadline

That step made [Redis's attacks late](../bugs/overwriting-is-late.md). Most of its replays lack the fault, and each of those waited three virtual seconds for it, through every timer. So if the fault comes before the clients leave, the step's replays end with their last event. And a line between two CRLFs counts as text if it is all printable, even in a read that has binary values.

## The cost

An attack that needs the exact contents of thousands of different reads now runs out of time, and is logged as `unreproduced`. A plain attack of one read takes one replay to show that the read is needed, and a few for its lines.

Any attack takes further replays for each word or binary byte that it needs, [within limits](../bugs/attack-needs-every-word.md), and its evidence shows made-up words such as `a001` in place of the others. On a loaded machine, minimising 257 additions to a table took 1.6 s as text, and 5.6 s as binary data.
