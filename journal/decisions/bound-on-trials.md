# What bounds the trials when the attacker chooses how many bytes are needed

No search by replays alone can be both bounded and exact. So the minimiser finds where requests end, and lets the inside of one long request stay untried if a secret sample of it is all needed. Everything else is tried, and nothing is reported if that takes over a minute.

## Why replays alone cannot do it

Take n needed bytes with one spare secret of s bytes somewhere among them. A trial that changes any needed byte loses the fault, whatever else it changes. So only a trial that stays inside the secret tells this input from one with no secret, and there are n/s places to try. That holds for any order and any grouping. A bound must therefore come from knowing whose the bytes are.

## The design

It applies only if a step's rounds have refused nearly all of 64 groups or more, and those hold over 2,048 parts.

1. The reads are sent in about 64 pieces, and then in finer ones wherever the server answers. That finds each request's end to 24 bytes, in two to four replays. The end of a line of text, a datagram or a sender's input counts too. If the fault does not come so, every part is tried.
2. Every part within 48 bytes of such an end is tried, and so is every part that near to one that was spare, until nothing changes.
3. Each request with over 1,024 parts left has 128 of them tried, chosen by a key that no input can foresee. If all are needed, the rest stay. Otherwise all are tried, since a victim's long request may have needed framing between spare values.
4. If the last step finds anything spare, the untried parts go through all this again.

A request that passes is one that the fault needs, which is what promise S11 asks.

| Two requests with checksums, and another client's between them in the same read | Trials |
|---|---|
| 40 KB, each part tried | 71,374 |
| 160 KB, each part tried | 281,318 |
| Either, with the bound | Under 4,000, which a test asserts |

## Options

| Option | Why not |
|---|---|
| Stop after so many needed parts, or by the clock | 0.3.0. It sent out whatever lay in the middle |
| Try every part, and report nothing if time runs out | Any compressed attack of a few hundred KB would then go unsigned |
| Coarser groups for longer input | Bounded, but a whole request that is shorter than two groups can stay |
| Taint, or a trial for each instruction that reads the bytes | Every byte of a password reaches a branch, and an attacker can send bytes down the same path as a victim's |
| A byte that could have only one value needs no trial | To show that takes its trial. It is used where it can be read off the input: a line's length, and a copy |

## What is left

- A request that draws no reply can stay, if it lies between two that draw none either, with no end of a line of text near it, and those have thousands of needed parts. It must also be shorter than about a fiftieth of them.
- There is no bound if the needed parts are in thousands of requests or lines, are mixed with spare ones, or reach a server that cannot take them in pieces. Such an attack is signed late, or is logged as `unreproduced`.
