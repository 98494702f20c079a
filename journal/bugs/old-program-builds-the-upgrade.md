# The steps for leaving 0.2.0 had the old program pack each service

Ids: tools-425. Fixed.

**Found by** an independent test of the operator's tools, which followed the changelog word for word.

**How it showed.** `cordon upgrade DIR` accepted a folder that held an operator's key, and exited with 0. The status then said healthy and protected.

**Cause.** The changelog upgraded the operators' programs after that command. So 0.2.0 made the build, with its own replay library and without the new checks for secrets.

**Fix.** The changelog and the operating guide upgrade those programs before any service is built.

**Test.** None, since only the order of a document's steps changed. The same test saw 0.3.0 refuse that folder.
