# Arming a running server

`cordon run` leaves a small sidecar process beside each server. The sidecar takes the service's table from the agent, and copies it into a sealed file
in memory that the server and all its workers have mapped. Faults go back through a second such file, so the server needs no thread, descriptor, path or privilege.

## The problem

A server must be armed within 5 ms of a certificate, whatever has happened to it and to its agent:

- It may start before any agent has run, when not even the socket's folder exists.
- It may be idle, and must still show in the status.
- Its workers may have closed their descriptors, cleared their environment, become `nobody` and changed their root. The agent's folder has mode 0750.
- The agent may come back with an empty disk and a new folder.
- The server may have been taken over, and may run as the same user as the agent.

## The options

We built only the last. The objections to the others are reasoning.

| Option | For | Against |
|---|---|---|
| The server maps a file that the agent writes. This was the prototype's design, and our first plan | One store arms every server, and there is no further process | A server that starts with no file has nothing to map, and its workers cannot open one later. A new folder orphans the mapping, and nothing tells the server. Only a file's mode protects the table |
| The same, and the server looks for a new file on each input | Finds a late agent | An idle server stays unknown. The folder must be open to every user, and a changed root still defeats it |
| A thread in the server holds a socket | Finds a late agent, and works while idle | It does not survive a fork, so a daemon loses it. It loses its privileges with the server, and `closefrom` takes its socket |
| **A sidecar, and two files in memory** | Meets every case above. The C code only reads and writes memory, and the rest is Rust | Two more processes for each server, with its standby, and one more hop |

## How it works

- **The table has two halves.** The sidecar fills the one that is not in force, and then advances the generation. A reader checks the generation again
  after it has read. A lock, or a counter that is odd during a write, would let a killed writer stall the server.
- **The table is sealed** once the sidecar has mapped it. After that not even root can write, shrink or remap it.
- **The descriptors are 220 and 221**, and stay open across `exec`. nginx clears the environment when it starts its next binary, so a variable would not do.
- **The sidecar learns that the server has ended from a lock** on the mailbox, which the kernel keeps until the last mapping is gone. A pipe would close when
  a worker closes its descriptors, and the first process id ends when a daemon forks.
- **A report keeps its slot until the agent answers it**, so it outlives both the worker that wrote it and an agent that restarts.
- **An agent that has not caught up marks its table as provisional.** Such a table can add signatures, but can neither lift one nor bring back a revoked one.
  The sidecar applies that rule too, since it may be the only one that remembers.
- **The agent also writes each table to a file**, by renaming. That arms a server which starts while the agent is down.
- **Nothing is armed until the host has the service's build**, because the build lists the tolerated faults.
- **Holds share one budget.** Our first version held each name for up to a second. One attack on Redis then walked a freed tree, tripped more than
  a dozen names, and stalled the detector for 9.8 s. A server now has one second to spend on holds, and earns it back in ten. [A hold is paid for while it lasts](../bugs/holds-chain.md).
- **A transcript is sent only when the agent asks for it.** At first it came with the report, and the server's counts waited behind it for 10 to 15 s
  while an earlier report was being replayed in vain.
- **Limits apply to each user and service.** A program that reaches the socket can claim to be many servers, but the kernel gives its user.
  At first each invented service name got limits of its own, so one user could have had 128 transcripts of 32 MB in the agent, and 100 log lines for each new connection.
  Now only an enrolled service is asked for a transcript, and all other names share one allowance for the log.

A server takes the signatures of every build that was ever active. A name that a later build has revoked stays revoked, and so do the names from which it was carried over.

## Measurements

These are from debug builds on a machine with twice as many busy threads as cores, so they show only orders of magnitude. The 5 ms promise still needs a run on an idle machine.

The table gives the time from an agent's guard taking a certificate to the generation changing in its server. Each run had 12 certificates and 8 hosts,
which shared 8 cores with 24 spinning processes. The two builds ran in turn.

| The agent's and the sidecar's arming threads | Median, ms | 90th percentile | Slowest |
|---|---|---|---|
| Ordinary priority | 2.0, 1.6 | 11.0, 7.2 | 35, 75 |
| Niceness lowered by 10, and a slice of 0.1 ms | 0.2, 0.2 | 4.1, 3.5 | 12, 17 |

We did not measure those two settings apart. A sidecar has 1.4 MB of memory of its own.

`examples/run trial SERVER WORK --protected` attacks one detector with each of five bugs, and sends 21 unseen variants of each to seven other servers.

| Server | From the attack until all are armed, ms | Variants that got through | Legitimate inputs blocked | Bystanders' requests lost |
|---|---|---|---|---|
| Redis, with its hook | 104 to 274 | 0 of 105 | 0 of 200 | 0 of 55,277 |
| nginx, with two workers that run as `nobody` | 83 to 113 | 0 of 105 | 0 of 200 | 0 of 44,021 |

Two of the Redis bugs ended with more than one signature, because their variants misuse blocks from several origins.

A server also ran as `nobody` in mount and process namespaces of its own, with only the socket's folder, read-only. Its agent was killed 30 times at random
moments, ten of them with its data deleted. None of 1,738 attacks got through, and all 142,483 legitimate requests had the right reply.

## What is left

- [A standby replaces a killed sidecar](../bugs/killed-sidecar.md). If both are killed at once the server does, unless it has confined itself.
- `blocked` counts faults and not requests, so one request can count several times.
- The agent works out a service's whole table at each change. We have not timed that with thousands of signatures.
- An attacker who can trip many unconfirmed faults can use up a server's budget for holds. Its next new fault then goes ahead at once, though it is still reported.
- In a container whose first process is the server, the sidecar becomes the server's child, and ends with it. The last report may then be lost.
- The status gives a process id as the server's own namespace numbers it.
- A program that the server executes, and that was built with `cordon cc`, counts as part of the server.
