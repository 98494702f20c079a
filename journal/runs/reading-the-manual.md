# A new reader's check of the manual

A model that had written none of Cordon read the README, the changelog and each page of `docs/`, after the manual's rewrite. It then tried them on a release build of cfeaa992, as an operator.
The fleet had eight hosts from `init` and `join`, and a committee of four, on eight overloaded cores. It ran `depot`, `webfront`, gearmand, nginx and a server written for the purpose. Each step ran once, and no time here means much.

## Found

| The manual says | What happened | Now |
|---|---|---|
| A record names the attack's client | A server that reads from all its ready clients before it serves them named an innocent one | Fixed |
| A stopped attack harms no other client | That server dropped the innocent client, even with the hook | Fixed with the hook, and otherwise [a known issue](../bugs/bystander-of-a-batch.md) |
| Each attack has a record | gearmand's use after free had four, and 20 attacks on nginx counted as 31 | [Fixed](../bugs/attack-counted-again.md), but for a limit that the manual now gives |
| A host skips damage | One changed byte in `data/stops` gave a record another address. A file of 3 GB was read whole, and the start took 14 s | The file has a hash, and at most 4 MiB is read: 1 s and 29 MB |
| A released message keeps its fields | `Census` had gained one, for the name of a misspelt service | It has its old fields, and a test holds its bytes. The gap names the hosts, and their servers print the name |
| The status shows each gap | When it could read no host's census, it said that all hosts were protected | It now says that their servers could not be counted. This has no test |
| Records outlast a restart | An agent that is killed loses the last 2 s of them, which its log still has | The manual says so |
| `ulimit -f` must allow a large file | The error gave no cause | It names the limit |
| | An error aborted the program if its reader had gone | Fixed |
| `agent.toml` lists the settings, and the guide has every alert | `code_cache`, `CordonPaused` and `CordonLogStalled` were missing | Added |
| | The dashboard's counts restart with each agent, the first drill compiles for half a minute, and a small program grows more than 12 times | The manual says so |

## Held

- The blocks of the quick start, and of the pages on servers, operating and recovery, through their tests. Every link and anchor of the manual.
- 40 attacks on `depot` among 318,639 other requests had 40 records, each with its own client. So had 40 on nginx among 20,170, but for one with no client.
- Records kept their ids through a stop and a kill, and attacks while the agent was down shared one. With a folder in place of `data/stops`, the agent ran and served new records, and raised no alert.
- A fleet of 48 went from f6e7cf17 to the fixed build a datacenter at a time, and both programs counted all 48 at each step. On the fleet of eight, with one old agent, both counted every server.
- The API's calls and refusals, `observe`, `override`, two approvals, a paused committee, `watch --eve`, `service new`, `record` and `replay`, the refused flags, keys and scripts, and the dashboard in Chromium.
- The protocol's statements, entries, commands and the limits that were looked up, against the code.
- Redis under `examples/run contain`, with the first of these fixes, lost no worker and no other request.

## Not tried

The benchmarks' figures, the demo, the lab's scenarios, containers and the package beyond their tests, and the models. The alerts were read, and only their tests were run.
