# A library's signature is lent to every service that has the same file

Each host adds to a service's table the signatures of other services whose access and object both lie in a checked library that the two have in common. It works that out from the certified signatures and from the builds' heads, which the log proves and every host already has. Nothing new is certified, logged or sent, and one entry decides for all the services.

## The problem

A tester planted a bug in zlib, and had it signed in one service. The same attack then killed another service on the same host, which loaded the same file.

## Options

Only the winner was built.

| Option | For | Against |
|---|---|---|
| An entry for each service, on the first one's evidence | It shows in each service's log | Members would seal a bug that they have not seen on that build. 600 services make 600 entries, each to be revoked, and a later service gets none |
| A second name for the bug, mixed with the library's hash | Members check the library, and no head is needed | Each such bug has two entries. Members of 0.3.0 would take its submitter for a liar |
| The libraries' hashes in the log | It outlasts a retired build | A new kind of entry, which 0.3.0 cannot follow |
| Lend any name whose two places a service's library has | It needs only the borrower's head | Another version of the library has the same places |
| **Compare the two heads** | Each member has replayed the fault, and each host checks the rest for itself | A retired build's head is gone |

So a loan ends when its lender retires the library, and `cordon retire` warns of that. We first had each host keep the loans in its saved table. A tester saw the flaw: a new host would lack them, and the detectors that remembered them would never report the bug again, so that host would stay open for good.

## Whose fault it is

No replay can show that a service used a library rightly. So only an overrun is lent, and only if the library both made the object and accessed it. A use after free, a bad free and a wild pointer are often the caller's doing, and are not lent even when they are the library's. A site that the program has too, as for a function in a header, belongs to neither.

A wrong length from the caller can still overrun a library's own block. That signature is lent, and stops only the same real overrun elsewhere. A liar gains nothing new: it needs a real fault, and the borrower's tolerated faults are looked up first.

If lenders differ about a name, the one that blocks least decides. A service that is only observed lends nothing, or a service on trial would silence the others' detectors.

## Cost

A service with no checked library costs one look at its head. The loans are worked out once for each change of the signatures, and only for libraries that two services have. That was not timed with 600 services.

## Package and calls

`explain` takes the package from the note that linkers write for `--package-metadata`, which `cordon wrap` fills from `debian/changelog`. We first asked `dpkg-query`. That knows nothing of a package that was only unpacked into the service's folder, as the manual says to do, and would make one folder's builds differ between machines.

The calls come from a further start of the server, in which the replay library loads the unwinder early. No verdict rests on them, so witnesses pay nothing.

## A real library

Debian's zlib, with a planted overrun, was rebuilt by the manual's `cordon wrap dpkg-buildpackage`, and two small services loaded it. One was attacked, and the other then dropped a variant and went on serving. `explain` named `libz.so.1`, the package `zlib 1:1.2.13.dfsg-1+deb12u1`, and `inflate` among the calls. A crash before the signature showed as a gap with its place, and so did the return of the stock library.

**Test.** `testing/known-bugs/run sandbox-530`.
