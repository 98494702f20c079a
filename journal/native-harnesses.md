# Harnesses in the native engine

A service with `sources` is compiled with `cordon cc`, and then packed, confined and named as a server is. Each replay of evidence has a fork of its own, and `check` reuses one fork whose memory
is restored after each request. It is behind the switch `CORDON_NATIVE_HARNESS=1` until the two engines have been compared, and a fleet's signatures from the twin can be migrated.
