# Recording a server's input

An armed server keeps its last 1 to 2 MB of input, and up to 4 MB more for connections that are still open. So a quiet connection keeps its whole input,
however busy the others are. Nothing here was timed by itself. [Containment](containment.md#cost) has the cost of both together.

## The problem

A detector must turn a fault into a transcript that a fresh copy of the server trips on. The prototype kept two halves of 8 MB, which is too much for every server.
It also lost a slow attacker's first bytes under load, and had no opening for a connection that was older than the ring.

| Option | For | Against |
|---|---|---|
| One ring | Simple | Other traffic pushes out the attacker's earlier input |
| A buffer for each connection | Nothing is pushed out | Memory grows with clients, and an exploit's closed connections are gone |
| **A ring, and a second list for what it drops of open connections** | Bounded. Once a busy connection has been forgotten, it costs no second copy | A crowd of lighter connections that fills the list can still push one out |

When the second list is full, the heaviest connections are forgotten. Each read weighs 4,096 bytes more than its length. By bytes alone, one request of 200 KB would go before fifty
ordinary clients with 80 KB each. The first event of any kind stands for a connection's opening, so one that is older than the recording has an opening too.

## Closed connections

At 16 MB/s the ring lasts a tenth of a second, so an attack over two connections got no signature on a busy detector. A larger ring buys only seconds.

Most traffic is of a few kinds, and an attack is seldom of those. So a closed connection gets a kind, from its port, its first word and its size. Each kind's latest
connections, up to 64 of them or 32 KB, stay in the second list, which they may fill to 1 MB. No memory is added but 350 KB of tables. An attack that looks like the commonest request gains nothing.

Beyond that share, the oldest connections went first at one time. Those are the rare kinds, so 72 kinds of traffic at 16 MB/s lost an attack's first half within 3 s. Now the greatest size times age goes first. By size alone, a large attack would go as soon as it came.

At cbed6428, on four cores of a loaded machine, a detector of `depot` took 18 MB/s from 64 clients. An attack's first connection was still there after 2 s and after 20 s, and the last host enforced 88 and 156 ms after its second.
With 300 like connections in between, the attack was given up after 15 s. A whole attack a second later was signed in 80 ms. That detector took 14.8 µs for a request, and a dormant server 9.8.

## Rules that were not obvious

- **The wrappers are weak, and call the next definition.** A program's own `read` wins, and so does a statically linked OpenSSL, whose connections are then recorded as ciphertext.
- **A connection is recorded raw until its library first decrypts some of it**, so a bug in a handshake has its input. The handshake is then left out, but not the plain part before a `STARTTLS`.
- **A client's descriptor is read with `recv`.** libuv closes descriptors with a bare system call, and the number may then go to a file, whose contents must not be recorded.
- **`fdopen` on a connection makes a custom stream**, because the C library's own streams read with a call that cannot be wrapped. [A wide stream](../bugs/wide-streams.md) is not recorded.
- **A peek counts until reads have had all of its bytes**, under TLS and for datagrams too. Until then it stands in for those reads.
- **A UDP socket that was never bound has no position.** The C library's own such sockets are seen by the sandbox and not by the recorder, so the two would count differently. A replay gives its datagram to every unbound socket, from the loopback address.
- **Random bytes are recorded only on a thread that has served input, and never inside `SSL_read`**, where they become keys.
- **The results of `random` and its kin are recorded in notes of their own, and never their seed.** They were first among the random bytes, in words of 16 bits. A tester showed that a fault which needs `n % 7 == 3` then kept whole draws, which give the generator's state away, and that older evidence lost its bytes to `rand`. Now each needed number gets up to 64 stand-ins, and evidence that needs over 16 drawn bits is not reported. A replay gives no number after a request has seeded the generator, and gives up if that happens later, since a liar could make two runs of one sequence differ.
- **Input that was rewound is withdrawn.** A replay ends at its first fault, so a known exploit would hide a new one. A hook drops its client itself, so that input stays.
- **Connections and senders are numbered afresh in each transcript**, which therefore says nothing of addresses.
