# Throwaway accounts, customers' files and several programs

What a live server has and its build must not is replaced, before the search, by something that the build has: a login, or a worker's back ends.
What only a customer has, such as a script, is recorded and minimised as any input is.
The evidence stays an ordinary transcript, so every member reproduces the fault itself.

## The problem

On PostgreSQL, OpenSSH, Dovecot and PHP-FPM, nearly all the code lies behind a login or a script. A detector printed the bug's line, and no replay reached it. A service could also enrol only one of its programs.

## A login

| Option | For | Against |
|---|---|---|
| A hook that says "logged in" | No account | It proves an identity, so a liar could be anyone. A prototype showed that with OpenSSH |
| Swap the name and the password in the recording | Keeps the rest | It needs a parser for each protocol, and fails for any challenge |
| Put a login's bytes in the evidence | Members need nothing new | The minimiser spends its trials on bytes that are public |
| **A note that names one of the build's logins** | The minimiser sees one event. `build` can try each login | Hosts of 0.3.0 cannot reproduce it |

Nothing says where a real login ends. So the search tries the session's last read after each login, then its last two, and so on. The shortest rest comes first, which is also the least likely to hold a password. The patient search also cuts inside the last two reads, since an attacker may send its attack with its login.

A liar gains the use of one ordinary account in a sandbox. It could always send any bytes, and a signature still stops only an access that really faults.

## A worker's back ends

[The first design](workers.md) took the answers from the recording, so that nothing went to every host unminimised. That was wrong three times over. What start-up checks cannot be minimised, so [passwords left](../bugs/password-in-a-start-up.md). A worker that began dormant had no start-up to give. And a liar could make up Dovecot's whole configuration, which comes over a socket.

`cordon service watch --save` now records the answers once, from a master with throwaway secrets. They are a file in the build like any other. Allowing only words that the build already has was considered too. It would have stopped the leak, and mended neither of the others.

At first the file was a transcript of start-up alone. Postfix's `smtpd` was then signed in 5 s, and `cleanup` not at all. A live worker remembers what `trivial-rewrite` and `tlsmgr` told it for earlier clients, so its recording lacks answers that a fresh one waits for. The file now has questions and answers for each address, and a replay gives the answer of the question that begins most alike. The attacker's connection then faults by itself, with no live answer in the evidence.

## A customer's file

| Option | Why not |
|---|---|
| The agent reads what a replay misses | It has other rights and mounts than the server, and a customer's link could lead it anywhere |
| The recorder keeps paths, and reads them at the fault | A script could delete itself first |
| **The recorder reads through the server's own descriptor** | It costs a detector one copy for each opening, and misses a file that the server has cached |

A file is written as a back end that says its path and its contents. So the minimiser needed no change: it drops the file, its lines and its words, and gives a customer's name the same stand-in in the path and in the request.

The supervisor checks each path against the build's patterns, on every host. A script in a language with an unchecked heap may be able to take a replay over, and so forge a fault at any site. The design has always allowed for that, since such a signature blocks no access that is in bounds.

## Several programs

| Option | Why not |
|---|---|
| A service for each | A library's signature would arm one program, and each needs a table and a sidecar |
| A build for each | `upgrade` and `retire --older` take builds for versions of one program |
| **One build, with a sandbox for each program** | A further program's sandbox starts only when a transcript names it, so its first replay is slower |

A worker's recorder names its program in the first event. A socket that a client's connection hands over is recorded as a client, as Dovecot's `imap` gets one behind TLS.
