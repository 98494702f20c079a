# The proxy refused a URL with a byte that is not UTF-8

Ids: proxy-12. Fixed.

**How it showed.** A query in Latin-1 got 400, with no signature and `--fail open`.

**Cause.** `httparse` demands UTF-8 in the path.

**Fix.** The proxy parses a copy of the head in which the URL's bytes over 127 are replaced. The guard and the server get the original.

**Test.** `testing/known-bugs/cases/url_not_utf8.py`.

**Cost.** None.
