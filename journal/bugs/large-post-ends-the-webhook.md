# One large post ended the webhook, and an outage lost attacks

Ids: clients-17, clients-20. Fixed.

An independent test of the clients and connectors found it. An event that listed thousands of hosts was retried for ever, and nothing later was posted. After an outage of 25 s, a third of the attacks were only counted.

**Cause.** The body was one line of curl's configuration, which curl limits. Attacks were dropped once 100 lines waited, so that they would not delay others.

**Fix.** The body is curl's input, and a post takes no further event beyond 32 KB. Attacks and other unproved events have a queue of 10,000 behind the rest, so they may be posted later than those. Any failure is retried, except 400, 413 and 422.

**Test.** The tests in `crates/tools/operator/src/monitoring/webhook.rs`.
