# A trial of the quick start

In an independent trial, an engineer who had read none of the source pasted [the quick start](../../docs/quickstart.md) into an interactive shell.
Every command worked, and nginx was guarded within five seconds of running time, but the page did not explain the terms in its own output.
We kept the page's steps, explained those terms, and fixed a dashboard that could show a revoked signature as in force.

## Timings

These are from a development build, on 8 cores of a machine with a load average over 200, so they are only a guide. They leave out reading.
The Debian packages were installed and the dependencies compiled already, so neither a bare machine nor the release build was timed.

| Step | First run | Second run |
|---|---|---|
| Compile Cordon's own crates | 129 s | |
| `init` and six joins | 3.5 s | 3.4 s |
| Start the agents | 0.6 s | 0.7 s |
| The application, the proxy and nginx | 0.5 s | 0.5 s |
| Detect and explain | 0.7 s | 0.6 s |
| See the block | 0.4 s | 0.4 s |

The trial went on to `status`, `log`, `events`, the dashboard and `revoke`, from the documents and `--help`. No process was left running.

## What it found

| Stumble | Change |
|---|---|
| On opening, the dashboard showed the previous viewer's snapshot as "Live", if it was under 20 s old. It said "in force" after a revocation, and "No exploit has been detected yet" 15 s after a block. An open page asks again after 2 s | The snapshot is withdrawn after 3 s with no viewer |
| If `cordon init` failed, the loop that waits for its token never ended. Pasting the page a second time did that, because it left the shell in its scratch folder | The loop ends with `init`. The last step goes back, and deletes the folder |
| With port 8080 taken, `curl` got a 404 from the other program, and the reason was only in `proxy.log` | The page lists the ports and the log files |
| Rust was not named as a prerequisite, and the page offered a Debian package that must itself be compiled | Corrected |
| Never explained: agent, `--round-trip`, current, epoch, substitutes, entry, in force, reporters, signers, and why one bug has six faults | Explained on the page |
| `cordon join` said "host1 is host 5" | It says "host1 has joined, … with id 5" |
| The detection's answer ran into the next line | `curl` adds a newline |
| The page did not mention `events` or `revoke` | A new step |
| `cordon explain webfront headers` said "allow", since that file is not a whole request | Its help says what the file must hold |
| The dashboard had timings with no unit, unexplained stages, two formats of time, "1 signatures" and a bare heading for an empty log | Corrected |

The tests missed the first because they poll the dashboard until it shows what they expect, and only then open the page.

## Left as it was

- `cordon status` does not say how many requests were blocked. Only the dashboard and the metrics have totals.
- `init.log` is hard to read: "1 datacenters", "withstands 1 bad", and chances such as `1.0e0`. The quick start does not show it.
- A blocked client gets an empty 403, and the proxy's log does not name the bug. The agent's log does.
- The dashboard lists a revoked signature, marked as such, under "What we are protected from".
