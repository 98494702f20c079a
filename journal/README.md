# The journal

The journal says why Cordon is as it is. Entries are history: "now" in an entry means the time of writing, and
[the documents](../docs/architecture.md) say what is true today. An entry that a later one has overtaken is marked *superseded*, in its index and under its opening.

| Folder | Has a file for each |
|---|---|
| [`decisions/`](decisions/README.md) | Key decision, with the options, their numbers and the wrong guesses |
| [`runs/`](runs/README.md) | Set of measurements, trial or review |
| [`bugs/`](bugs/README.md) | Bug, with its cause, its fix and its test |

## Read these five first

1. [Confirm first, and order afterwards](decisions/confirm-first.md): why protection does not wait for consensus.
2. [Admission](decisions/admission.md): how 5,000 reports of one worm become a few, and why junk does not delay them.
3. [The flood](decisions/flood.md): how a signature reaches the last of 40,000 hosts.
4. [Holding a request](decisions/holding.md): how one detection blocks the variants of an exploit.
5. [Lost disks](decisions/lost-disks.md): what keeps the log safe when committee members forget their votes.

## Words in the measurements

The system's own terms are in [the glossary](../docs/glossary.md). The entries also use these.

| Word | Meaning |
|---|---|
| reasoned | Worked out on paper, and not measured |
| the lab | The test harness that runs a fleet of real processes through a scenario |
| outbreak | One new exploit in a test, from its first detection until every healthy host blocks it |
| time to immunity | The time from that first detection until the last healthy host enforces the signature |
| late | Over a promised deadline: 1 s to confirm, 2 s to reach every healthy host, or 5 s to catch up |
| true bug | A real, exploitable bug. Traitors can use one that is not yet known to make honest members do work |
| the floor | A minimal program that only checks a certificate and forwards it down a tree. It shows how fast delivery could be on the same machines |
| crowded | With many hosts sharing each core, which a real fleet does not have |
| stolen time | CPU time that the hypervisor took from a virtual machine |
| the tunnel | The virtual network between the test machines, which costs CPU for every packet |
| virtual time | The simulator's clock, on which computing takes no time |
| blind trial | A test with services and bugs by an author who had not seen the sandbox's code |

A commit is named by its subject line or its hash. Subject lines keep the words that the project used at the time.
