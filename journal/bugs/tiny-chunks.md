# Clients that sent tiny chunks kept others waiting for seconds

Ids: proxy-16. Fixed.

**How it showed.** With 32 connections that sent one-byte chunks, a new client waited up to 4 s. With large chunks it waited 0.2 s.

**Cause.** A task's turn ended only after 128 reads of its socket, which can hold 350,000 chunks. Blank lines before a request were read in the same way.

**Fix.** Each piece that is parsed counts as a read.

**Test.** `a_client_that_sends_tiny_chunks_or_blank_lines_gets_short_turns`.

**Cost.** None that was measured.
