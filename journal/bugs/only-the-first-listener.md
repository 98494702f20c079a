# Raw requests reach only the first listener

Ids: verdict-3. Fixed.

**Who found it.** An independent test of the sandbox.

**How it showed.** With a health port opened first, `check` allowed a confirmed exploit, and `build` learnt nothing from `benign/`, so a benign sample was signed.

**Cause.** A raw request always became a transcript for listener 0.

**Fix.** A sandbox finds each distinct address once, and probes whether it takes TLS. Each is then a reading of every raw request and benign sample.

**Cost.** One replay for each address. A request that would trip a real bug at another of the server's ports is treated as an exploit, since its bytes do not say where it is going.

**Test.** `a_raw_request_and_a_benign_sample_reach_every_port`.
