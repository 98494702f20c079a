# From a real attack to the last of 40,000 hosts

## The questions

Earlier runs at full size started the clock with a toy input that was ready to send. One machine holds only 2,000 hosts at this crowding, so only a cluster can answer these:

1. How long does 0.3.0 take from an attack on nginx over TLS, Redis or OpenSSL until the last of 40,000 hosts enforces and its server is armed? Where does that time go?
2. How much of it do the new search, the warm sandboxes and the cheaper gossip remove, and what is the largest part that is left?

The smallest cluster that answers them has 144 machines of 8 cores. That gives 35 hosts a core, as the 1,000 small machines of the design would.
