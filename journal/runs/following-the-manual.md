# Following the manual with the Debian package

The manual's author, a model, built the package of ecf1c936 from a fresh clone, and installed it in a throwaway copy of a Debian 12 machine. That copy runs no systemd, so the agents ran as the package's user under the unit's filter of system calls, without its other limits.

| Step | Result |
|---|---|
| lintian | No error or warning |
| Seven hosts of 0.3.0 with a signature, upgraded one at a time | A server that 0.3.0 had compiled stopped the attack and kept its data after every step. A new build, a new signature on both builds, the audit and a drill then worked |
| The quick start, the operating guide and the page on recovery, from `/usr/share/doc/cordon` | **The quick start failed within a minute of any earlier run,** since `depot` did not set `SO_REUSEADDR`. With that fixed, all passed |
| `cordon wrap dpkg-buildpackage` on memcached | It built, passed its own tests, and was packed. The guide had not said that apt needs `deb-src` |
| `agent.toml`, `operator.toml`, `service.toml`, an inventory, a card and a token, each saved in 10 to 27 other ways, as with a byte-order mark or Windows' line ends | Each was read correctly, or refused with its cause |

The first three steps were repeated with the package of c30353b0, which has the final code of 0.4.0, and all passed.

One attack that the reference seemed to cover got no signature: behind a login, it sent back a whole result of `random`. The same server with no `logins` got one. `recast` puts the throwaway login into the last client's input alone, which has no random values. The reference now states that limit.
