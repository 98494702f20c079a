# One scenario on many machines

To run one test scenario on many machines, one instance of the lab announces each step, and the instance on every machine applies that step to its own hosts.
Network delays, cuts and roles are kept in one memory-mapped file on each machine, so changing them wakes no host.
The machines' clocks are compared every few seconds, and each result states the bound on the error.

**The problem.** One machine has process ids for about 10,000 hosts. For 40,000, instances of the lab
must agree on who is harmed when, with no remote shell and no commands on the wire.

| Option | Verdict |
|---|---|
| No link: each machine derives everything from the seed and a start time | `leader`, `committee`, the end of a backlog and the worm's size depend on the run, and only some machines can see them |
| One lab that reaches every host's API through a relay | Every request crosses the network, and its time is part of the clock being measured |
| **The first machine (place 0) announces the scenario's state; each machine acts on its own hosts** | Chosen. An event is a step's number and the hosts drawn for it. The history flows back to place 0 as it is made |

A run on one machine uses the same code with no link, so every run exercises the many-machine path. The data in both
directions of the link are lists that only grow, so a broken connection needs two counters to resume, and a machine
that lost power reads the events from the start to learn the state.

**Network conditions in a control block.** Delay, cuts and roles are in one memory-mapped file on each machine. Cutting off
4,000 hosts is 4,000 stores and no messages, takes effect everywhere at one instant, and costs an idle
host nothing. Signals or a control socket would have woken every host just before each outbreak.

**Clocks.** Offsets come from the quickest of sixty pings, every three seconds, and a host's time is
converted with the offset in force when it was *taken*: it may be read ten minutes later, and 50 ppm of
drift would by then be 30 ms. The error given is half of the round trip, a true bound; over a link with
a delay of 80 ms it will say 40 ms although a symmetric path does far better.

**Silence is not an excuse by default.** It was tempting to treat any silent machine as partitioned. But
an overloaded machine is silent too, and its late hosts would drop out of `healthy` exactly when the
system was failing. So a silent machine is excused only with `--outside-faults`.

**Tried:** six instances on loopback addresses, 200 hosts. One was killed and resumed, and another was
frozen with its hosts for 4 s; all eight outbreaks were judged, and the 67 hosts that came back were
current within 326 ms. With two of three instances' clocks moved by +7 s and -3 s (`faketime`), the
offsets came out within 19 µs, under a stated bound of 41 µs, and the times were as with one clock.

**A wrong guess.** The first version started the members, waited until they were ready, and only then
started the rest. It waited for ever: a member also asks ordinary hosts before it trusts its log.

**A real power cut found one more.** Members' disks kept the times at which they had enforced earlier entries, and the resumed lab converted
them with no offset, so they seemed 77 s early. The checker then held 6,667 other hosts to an entry that did not yet exist when they
came back, and called them 16 s late. The first offset now holds for the past too.
