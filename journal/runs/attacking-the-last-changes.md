# Attacking the last changes

A reader who wrote none of them went through the last changes to the protocol and the agent.

## A fleet that confirmed nothing

Two tests of `liars.rs` once confirmed nothing in 11 s, while the machine's load was about 700. Their hosts used 0.2 cores.
