# Sessions in the proxy: the proxy keeps the history, and the agent only a cache

For protocols in which an attack spans several messages, the proxy sends the agent only a connection's new bytes, with their offset, and the agent remembers the earlier ones. The proxy
also keeps all that the connection has sent, and sends it again whenever the agent says that it does not have it. That one
rule covers a signature that comes late, a restart, an upgrade, and an agent that is short of memory.

## The problem

Mail and database worms take several messages, and `--request line` judges each line alone. The server must keep
talking meanwhile, the cost of a message must not grow with those before it, and memory must be bounded.

## Options

These were reasoned, and only the last was built.

| Option | Why not |
|---|---|
| Send the whole history to `check` for every message | No new API, but the cost of a message grows with the connection |
| One connection to the agent for each client, which holds its state | The agent takes 768 connections, and a mail host has thousands of idle clients. A restart would lose every session |
| The agent follows every connection, signature or not | Every service pays for a sandbox all the time, and a restart still loses them |
| Close the connections that are open when a signature comes | It cuts off every legitimate client at the first signature |
| Leave those connections unguarded | A worm only has to connect early |
| **The proxy keeps the history, and the agent a cache** | Chosen |

## What we had wrong at first

- Histories were going to claim disk space as requests do, by evicting another connection. Then 128 long-lived database
  clients would have filled the 2 GiB and begun to close each other, with no signature anywhere. A history is now dropped instead.
- The agent was going to forget the least recently used session. A few large sessions could then push out thousands
  of small ones. It now forgets by size times idle time.
- With no signature the agent follows nothing, so `detect` would have seen nothing through this proxy. A detector now
  samples whole connections, by their ids, and follows those from the start.

## Does a message's cost grow?

`testing/bench/proxy/measure.py session` sends short messages on one connection, through the proxy and a real agent to a server that echoes.
These are median microseconds for a round trip. The machine was shared and very busy, so read only the trend.

| Service, with a signature | First tenth | Fifth | Last |
|---|---|---|---|
| The tests' `postbox`, 20,000 messages, three runs | 81, 82, 425 | 82, 82, 457 | 59, 100, 615 |
| ... with no signature | 40, 291, 391 | 62, 64, 330 | 76, 77, 570 |
| The Redis example, 5,000 `SET` commands, two runs | 1,347, 1,626 | 10,285, 10,325 | **21,576, 34,932** |
| ... with its harness reading 64 bytes at a time, 3,000 commands, one run | 2,882 | 2,432 | **21,806** |

For a small harness it does not. The one step, of about 15 µs, comes at 256 KiB, where a session moves off the API's thread so that a whole
replay of it cannot delay other clients. **For Redis it does grow.** The proxy sends only new bytes in both cases, so the cost is in the sandbox,
which falls back on whole replays. Smaller reads kept it level for some 2,000 commands, at 3 ms each. We
guess that the checkpoint then reached its 4 MB, but did not confirm it.

## What is left

A connection that has sent over 16 MiB cannot be checked, because its input no longer fits the sandbox. Once the service has a
signature, failing closed makes such a client reconnect. That suits mail, and is a nuisance for a database's connection pool.
