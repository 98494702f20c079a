# The minimiser searches in parallel rounds, and ends by trying all that stayed

Each round tries many groups of parts at once, and splits those that the fault needs. The last step tries every part that stayed against the evidence as it leaves. No limit on counts or time lets a part leave untried, except [inside one request that is shown to be the attack](bound-on-trials.md).

## The problem

A detector took 0.45 to 4.5 s to make evidence for Redis or OpenSSL, and the minimiser was 77 to 97% of the time from attack to armed. Its sweep was serial: each trial depended on the last, and guessing ahead wasted most of three cores. It also leaked. To end in time it gave up after 64 needed words, 128 binary replays or 32 needed bytes in a row. And it never tried a part again, so a password stayed if its user's name came later.

## The design

- **A round** has one trial for each group, against the same draft. Refused groups are split two, four or eight ways. The groups that were taken are merged, and the next round assumes that the merge holds while its first trial checks that. If it fails, a search of eight prefixes at a time keeps as many as it can.
- **No round depends on the number of cores.** The evidence is the same on any host, and a second search finds its trials remembered.
- **The last step** repeats each refusal that is older than the draft's last change, until a round changes nothing.
- **Some parts need no trial,** because they tell nothing more. A number that is the next line's length is one. A binary run that copies an earlier one is tried together with it. Copies count at only eight distances, since an attacker who could fill the input with needed guesses would otherwise keep any secret that was made of them.
- **Stand-ins are levelled.** A byte first becomes 0, 1 or `0`, whichever is nearest below it, and that gave away 0.7 bits of each random byte. Each stretch of them is then made all zeroes, or failing that all `0`. A made-up number likewise gets a letter first, unless the fault needs a number.
- **A fault that the latest evidence trips too** takes that evidence, unless it is an overrun. One use after free trips up to eleven names.

## Options

| Option | Result |
|---|---|
| Keep the sweep, and guess ahead | The old design. Three guesses gave 1.8 times the speed, and five no more |
| Give each core a share of the places | A prototype. Five workers kept 3.3 cores busy, since needed bytes cluster. Rounds share out single trials instead |
| Merge in a step of its own | Reasoned: it doubles the rounds, and 200 ms has room for only about 40 |
| One stand-in for every byte | Reasoned. With zero, a string that must have no NUL costs a trial for each byte. With a letter, a count grows, and the replay may outgrow a witness's budget. Levelling costs 1 to 35 trials |
| Letters first for every word | Reasoned: a flood of 10,000 numbers that must be numbers would cost 10,000 trials |
| Copies at any distance, or any repeated four bytes | Rejected for the leak above |
| Join a request's binary reads into one before dropping any | Rejected: a spare message with a checksum could then be neither dropped nor overwritten. They are only played as one |
| Repeat a trial on other machines only to call it clean | Built first. A Redis trial had been four replays |

## What we guessed wrong

- We expected rounds to need more trials than the sweep, because of the last step. For OpenSSL they need fewer, since the guesses are gone and copies go together. For short searches they do need more, up to twice as many.
- The first version took a printable length byte for part of the name behind it. gearmand's function name then differed from its copy in a line of text, and stayed, after 150 trials. It stayed in 0.3.0 too.
- Parallel trials drop fewer lines than serial ones, which see each other's results. That step now repeats.

## The cost

An attack that needs between 64 and 2,048 parts is slower than before if its server is slow, since the old search gave up on it and leaked. 600 words behind a checksum, at 10 ms of work each, take about 1,400 trials.
