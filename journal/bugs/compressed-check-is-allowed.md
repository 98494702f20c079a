# `check` allowed a compressed exploit

Ids: clients-36. Fixed.

An independent test of the clients and connectors found it. With `Content-Encoding: gzip`, a confirmed exploit got `allow`.

**Cause.** The API read neither coding header, and replayed the compressed bytes.

**Fix.** It answers 415 to any coding but `chunked`.

**Test.** `testing/known-bugs/cases/api/compressed_body.py`.
