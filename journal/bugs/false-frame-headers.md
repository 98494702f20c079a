# A padded exploit in a torn record made every start take minutes

Ids: storage-6. Fixed.

**How it showed.** An exploit was padded with 3 MB of false frame headers, and its record was torn. The agent did not answer within 120 s of a start.

**Cause.** The scan read and hashed as many bytes as each false header claimed.

**Fix.** Four of a frame's 16 bytes of keyed hash now check its header, so a false header costs one short hash.

**Test.** `false_headers_in_a_damaged_record_cost_no_more_than_zeros`, in `crates/protocol/store/tests/scan.rs`. With 2,000 false headers a start read 601,112,238 bytes,
against 1,062,238 with zeros. It now reads the same for both.

**Cost.** The store's format has changed, and an older store reads as damage. A record's check has 96 bits, and not 128.
