# Workers of another program

A master that starts another program for its clients cannot be replayed, since a replay may execute nothing. So the worker is enrolled, and replayed alone. [The reference](../../docs/server-reference.md#a-worker-of-another-program) has the steps.

| Option | For | Against |
|---|---|---|
| Let a replay execute programs | The service runs as it is | The filter survives `execve` and its handler does not. A worker that starts only for a client would miss the snapshot |
| **The worker alone** | The snapshot and the confinement stay as they are. Other programs are already recorded as back ends | The owner lists what it inherits, and the master's bugs are not covered |

- **The list is a file in the bundle,** which only the build's own replay library reads. So the manifest has not changed.
- **`cordon service watch` traces a real start,** and describes each process just after `execve`, before it has opened anything.
- **The next three points are superseded** by [back ends in the build](throwaway-accounts.md).
- **A worker that dials in start-up becomes the snapshot at that dial.** Packing the answers instead would send them to every host unminimised. The search puts the recording's start-up before each of its candidates. A client that comes first ends the replay without a verdict.
- **Those answers may hold the service's key, and start-up may check it.** Evidence is withheld if they have a key in PEM form or, since a tester leaked a bare one, 16 binary bytes that look random. Other secrets that start-up checks cannot be recognised, and the manual says so.
- **`back_ends_first` is a setting, and not a guess.** Otherwise any start-up that failed after a dial would build.

## Trials

Each was one run by hand, with a planted overrun of the stack, seven lab hosts and a debug build. The machine's load was several hundred on 32 cores, so the times are only bounds.

| Server, and the bug's place | Result |
|---|---|
| Postfix 3.7's `smtpd`: `HELO` | Signed in 1.3 s and in 6.0 s. Variants were dropped, and mail was still delivered |
| The same: a message's body, behind three other daemons | Signed in **11.6 s,** once the search tried a worker's whole recording. Before that it missed 3 of 3, counting one after `STARTTLS` |
| The same after `STARTTLS`, which adds `tlsmgr` | **Not signed** within 25 s. The cause was not found |
| OpenSSH 9.2 with [its hook](../bugs/own-cipher.md): the user's name | Signed in **27 s and 33 s,** and once not within 30 s. A key still logged in |

## Left to do

- A transcript's own dials are matched by their order, and not by their addresses.
- [Later trials](../runs/six-more-servers.md) have Postfix, OpenSSH and Dovecot as examples.
