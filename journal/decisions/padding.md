# The check is the last hop, and it runs the whole request

The guard runs every request whole, up to 16 MiB, because only running a large request tells a legitimate upload from a padded attack.
Cordon's proxy must be the last hop before the server, with nginx or HAProxy in front of it, because a check at an earlier
hop cannot know what the server will receive. When the proxy is full it closes the connection that has kept it
waiting longest, so that idle clients cannot lock others out.

## The problem

An outside audit sent a certified attack through the guide's own fail-closed set-up, in three ways.

- With a body of 66,000 bytes. The agent answered `{"verdict": "allow", "unchecked": true}`, and the proxy read only the first field.
- With exactly 64 headers through HAProxy, which added a 65th after its filter had seen the request.
- It also locked clients out with 4,096 silent connections, and made the proxy take 823 MB with 400 unfinished requests.
  And a service name with a `/` in it took any local user through `cordon spoe` to the detections API.

**Why we missed it.** The simulator and our audit stop at the agent's API, so neither has a proxy in it. The one test
that had a proxy sent a large *legitimate* request, saw it pass unchecked, and recorded that as correct. Nobody
sent the same request with an attack in it. The threat model listed "too large is allowed" as a limit of the
sandbox, and had no section for an attacker who is a client of the server.

## Telling an upload from padding

| Option | Result |
|---|---|
| Refuse what is over `max_request_bytes` | Sound, but the first signature would end all uploads over 64 KB |
| Check the start and pass the rest, as most web application firewalls do | The attacker moves the trigger past the limit. And the first part of a legitimate request can trip a real bug: two of webfront's four are of that kind. Not built |
| Check the head and let a body through | The same hole, for every bug in a body's parser. Not built |
| **Run all of it** | Chosen. The replay budget was already linear in the size, and the sandbox already took 16 MiB |

So `max_request_bytes` now limits only what may be reported. The price is in the documented limits: a harness
that skips large inputs hides padded attacks. We thought of also running the first `max_request_bytes` to detect such a
harness, and dropped it, because that truncated request could block a legitimate upload.

One run on a shared, busy machine, with a development build, so only a guide. The server is webfront under AddressSanitizer:

| | Straight to the server | Through the proxy | Through HAProxy and the proxy |
|---|---|---|---|
| One 10 MB upload, range of 10 | 14 to 38 ms | 55 to 77 ms | 49 to 82 ms |

Fifty such uploads at once were all served, the last after 1.5 s in one run and 2.0 s in the other. The proxy peaked at 15 MB and the agent at 148 MB.

Through the API of a release build on that machine, a 10 MB mail took 0.03 s, and 11 MB of JSON objects 0.7 s. Two inputs are worse. Ten MB of
one-digit JSON numbers fills the sandbox's heap and is unchecked, so failing closed refuses a legitimate upload. And 16 MB
written to use its whole budget took 35 s, which is why large requests have threads of their own, and only four.

## HAProxy

| Option | Result |
|---|---|
| Keep SPOE, with buffers of 16 MB | Tried. 100 unfinished uploads took HAProxy from 17 MB to 907 MB, with nothing to bound it. The SPOE library also stops at frames of 1 MiB |
| Keep SPOE, and predict what HAProxy will add | It needs a rule for `connection`, for `transfer-encoding`, for trailers, for HTTP/2's URLs and for chunk sizes, each tied to HAProxy's version. Not built |
| **Make the proxy HAProxy's back end** | Chosen. Exact by construction, and the same for nginx. `cordon spoe` and its library are deleted |

nginx's `auth_request` has the same flaw and sees no body either. `cordon auth` serves it because people ask for it, and the documents say what it misses.

## Slow clients

A cap on memory alone would have to refuse someone, and 26 honest uploads of 10 MB fill 256 MB. So large requests wait in
temporary files, as in nginx. The audit's 4,096 silent connections now take 109 MB, its 400 unfinished requests add 12 MB
to that, and a new client is served. Evicting the *largest* holder would have chosen the honest upload over many small
stalled ones. Evicting the *oldest* means that an attacker must send the whole limit anew during one honest request, which is a flood and no longer a slow client.

## Found on the way

- The proxy sent pipelined requests back to back, so a server could read two at once, which the guard never saw together. It now waits for each response.
- Chunks in HTTP/1.0, and trailers that were not fields, passed. Both are known ways to smuggle a request.
- With `http-body`, a compressed body was judged as it was sent, and not as the application would parse it. It now counts as unchecked.
- In observe-only mode an unchecked request would now have been refused by a proxy that fails closed. The guard answers a plain `allow` there.
