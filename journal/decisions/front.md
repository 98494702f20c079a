# In front of a server: separate processes, raw bytes, and an override that is a file

The proxy and the feeds from other detectors run as separate processes that call the agent's API, because they parse strangers' bytes and the agent holds keys.
The proxy forwards exactly the bytes that the guard checked, and only once the whole request has arrived.
A local override of the guard is a file beside the host's keys, so that a compromised service cannot set one through the API.

**Superseded in part.** HAProxy's filter, `cordon spoe`, has been removed: [the check is now the last hop](padding.md).

**Inside the agent, or beside it?** The proxy, HAProxy's filter and the detectors' feeds could all call the
guard directly. But the agent holds keys and votes, and these programs parse strangers' bytes and read other users'
files. Keeping them outside the agent costs one call of the API, so we measured that, with
`cargo bench -p cordon --bench guard`: 50,000 legitimate requests of 1 KB, on a machine at load 170.

| Service | No signature: p50, p99 (µs) | With signatures | Added at p99 |
|---|---|---|---|
| mailgate | 12.9, 18.6 | 13.3, 44.4 | 26 |
| namecache | 9.6, 15.4 | 14.7, 33.7 | 18 |
| keystore | 9.7, 30.0 | 17.1, 51.0 | 21 |
| webfront | 9.8, 15.2 | 14.7, 36.7 | 22 |
| jsonstore | 10.2, 16.7 | 37.4, 75.3 | 59 |
| fresh, 1 signature | 9.8, 18.8 | 12.6, 24.2 | 5 |
| fresh, 10,000 signatures | | 12.7, 18.5 | 0 |

Ten microseconds is cheap, so they are separate processes, and an agent that has no use for them gains no
thread and no timer. This is one run, and its noise is plain in the last two rows. Only detection by
sampling is inside the agent, and it runs after the verdict has been given.

**The proxy passes on exactly the bytes that were checked.** An HTTP library's reverse proxy parses a
request and writes it out again, so the guard would judge one request and the server's parser meet another.
`httparse` only finds where a request ends, and one whose end is in doubt is refused.

**A request is judged only when it is whole.** Checking a stream as it comes looked attractive, but the first part
of a legitimate request can trip a real bug: two of the fixtures' bugs are just that. HAProxy has the same trap
twice. It gives a filter as much of a body as fits its buffer, and it joins chunks while keeping the header
that says "chunked". So the filter's frame limit is set below the buffer, a short body gets no verdict, and
a joined body is made one chunk again.

**Failing open or closed** is set in HAProxy's file and not in `cordon spoe`, because only HAProxy can act
when `cordon spoe` is what is down.

**The local override** was going to be a call of the API. But the guarded service can reach that socket, so
whoever broke into it could lower the guard. It is a file beside the keys, and the API can only ask the agent
to read it again.
