# A host remembers its lateness

A host remembers how long it has lately waited for a core, and allows a pulse twice as long, up to 2 s. From 200 ms it is *starved*: it floods no neighbours, and reads its socket before it pulls.
Hosts that all wait for cores then send a third to a half of what they did. Where cores are not what holds them up, the last of them is later.

## The problem

[Ten machines in 250 collapsed](../runs/half-a-million-real-hosts.md#what-stands-in-the-way), and we suspected that lateness made work. We counted the messages of 1,200 real hosts, of which 960 had three tenths of two cores, during eight lone bugs in 24 s.
A host sent 263, where a calm fleet needs about 72. Of those, 100 were requests for pulses, polls and their answers, and 65 were copies of vouchers and certificates. Checks of seals hardly rise with lateness, as the table shows.

[The earlier rule](leaves-only-listen.md) stopped the clocks of repair while a timer was late, and started afresh with each firm pulse. Its test had one queue for the core, in which every wait is about as long.
Linux serves a host promptly at times, and keeps it waiting at others. So a host took an old pulse, found the next one overdue at once, and asked six neighbours and a member. A prompt moment also let it flood 16 neighbours with news that they had.

## What each change gained

These are counts in virtual time, as in the host's `late_hosts.rs`. 333 hosts of a datacenter of 500 get a core after random waits, for 20 s. A turn takes no time, so sending less makes nobody faster here.
A cell has the messages that a host sends with 5 lone bugs, and with 40. Prompt hosts send 49 with 4 bugs, and 152 with 40.

| A host runs for, and waits up to | 0.3 s, 1 s | One turn, 2 s | One turn, 5 s |
|---|---|---|---|
| Before | 133, 623 | 130, 459 | 101, 357 |
| It remembers its lateness | 75, 313 | 41, 299 | 55, 289 |
| ... and floods no neighbours, and asks no sooner than a slot after its last pulse | 63, 195 | 35, 151 | 29, 143 |
| ... but pulls before it has read its socket | 63, 195 | 35, 159 | 29, 163 |
| **Twice the lateness, in place of that slot** | 63, 200 | 35, 156 | 40, 175 |
| Seals that it checks, before and after | 271 to 239; 2,425 to 1,859 | 307 to 223; 1,560 to 1,209 | 271 to 230; 880 to 758 |
| The last host, s, before and after | **1.1 to 1.5; 1.3 to 1.6** | 3.2 to 3.2; **3.5 to 5.1** | 8.9 to 8.9; **13.2 to 15.2** |
| Time without a lease, %, before and after | 0 | 0; **3 to 12** | **21 to 27; 40 to 46** |

Those runs forgot half of the lateness in 4 s. We chose 2 s, which sent up to 9% more, so that a host whose machine has recovered is prompt again within its 5 s.

## On real hosts

1,000 hosts in two datacenters 340 ms apart, with 1% loss, ran eight lone bugs on four cores of a loaded machine. The lab's `starve` took 70% of the cores of 800 of them.
The two programs differ only in this change, and both wrote a line for each message. They ran in the order before, after, after, before.

| | Before | After |
|---|---|---|
| Messages that a host sends in 24 s | 276, 254 | 178, 164 |
| The median bug is confirmed, s | 20.9, no result | 0.9, 2.1 |
| ... and reaches the last host | Never, no result | 9.5, 17.5 |

The last run confirmed three bugs of eight, and we ended it after 170 s. Other work had begun on its cores by then. **Every run broke the deadlines,** so this makes a collapse shallower, and does not prevent one.
With half of the time taken, the new program's worst bug reached the last host in 775 ms. That is one run, with no control.

In the simulator's `globe --hosts 50000 --ring --signatures 100 --seed 1`, three lone bugs just after the start took 270 to 746 ms, and 474 to 856 without this change. No timer is late there, so that is chance.

## What failed

| Option | Result |
|---|---|
| A budget of one request for a pulse each second | No gain for late hosts. Prompt leaves under late branches polled the members instead, and sent 125 in place of 117 |
| A foster parent after two failures in 3 s, and not only in a row | 3 to 10% for prompt leaves under late branches, and nothing elsewhere |
| No certificate for a peer that has asked for only one pulse | About 1% |
| Waiting a slot from the last pulse, however old that is | A lying parent could have kept a starved host on old pulses for as long as it liked |

## What is left

**Prompt leaves under late branches still send 2.4 times as much,** or 5 times if the branches' waits are regular. They cannot tell a late parent from a dead one, and they have the cores for it. So a branch must never wait behind its leaves.
