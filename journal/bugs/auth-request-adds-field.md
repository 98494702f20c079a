# `auth-request.conf` blocked a request for a field that nginx had added

Ids: proxy-15. Fixed.

**How it showed.** A request with no body and 64 fields, which `webfront` takes, got 403.

**Cause.** nginx gave its copy of the head a 65th field, `Content-Length: 0`.

**Fix.** The copy has that field only if the request has a length or chunks.

**Test.** `testing/known-bugs/cases/auth_request_adds_field.py`.

**Cost.** The file sets its headers twice, since a location that sets one inherits none.
