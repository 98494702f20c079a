# A build packs secrets that its owner never listed

Ids: tools-32, verdict-4, verdict-20. Fixed.

**Found by** independent tests of the operator's tools and of the sandbox.

**How it showed.** `cordon init --service .` sent the operator's key and the recovery key to every host. So did a build with a password file that an argument named, with `.env`, with a link to live data, or with a private key in a linked library, in quoted lines, in base64 or before its certificate. Nothing was printed.

**Cause.** The build packed whatever it could reach, knew only two shapes of key, and looked for those before it added the libraries.

**Fix.** A file that is hidden or outside the folder is refused unless `files` lists it, whether an argument or a link leads there. Libraries, and what a distribution installs for anyone to read, are exempt. Cordon's own keys and tokens are refused, and so are more forms of other keys. The search covers libraries, except a distribution's own, since GnuTLS has published keys for its self-tests.
We refuse, and do not leave the file out, because a server without its configuration may replay differently from the real one.

**Cost.** A service that relied on such a file must now list it. A key inside a compressed file is still not recognised.

**Tests.** `secrets.rs` of `cordon-replay`.
