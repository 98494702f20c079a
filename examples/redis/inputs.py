"""Sessions that applications have with Redis, and variants of the bugs in bugs.patch."""
import string


def word(rng, low=1, high=12):
    return "".join(rng.choices(string.ascii_lowercase, k=rng.randint(low, high)))


def encode(*words):
    words = [str(one).encode() for one in words]
    return b"*%d\r\n" % len(words) + b"".join(b"$%d\r\n%s\r\n" % (len(one), one) for one in words)


def command(rng):
    key, value, number = rng.randrange(4), word(rng, 0, rng.choice([8, 100, 2000])), rng.randint(-50, 5000)
    return encode(*rng.choice([
        ("SET", f"s{key}", value), ("SET", f"s{key}", number, "EX", 600), ("GET", f"s{key}"), ("INCR", f"s{key}"),
        ("APPEND", f"s{key}", value), ("GETRANGE", f"s{key}", 0, number), ("DEL", f"s{key}", f"l{key}"),
        ("RPUSH", f"l{key}", value, number), ("LPOP", f"l{key}"), ("LRANGE", f"l{key}", 0, -1),
        ("HSET", f"h{key}", word(rng), value), ("HGETALL", f"h{key}"), ("HINCRBYFLOAT", f"h{key}", "n", "1.5"),
        ("SADD", f"t{key}", number, word(rng)), ("SINTER", f"t{key}", "t0"), ("KEYS", "[sl]*"), ("PING",),
        ("ZADD", f"z{key}", number / 7, value), ("ZRANGE", f"z{key}", 0, -1, "WITHSCORES"), ("TTL", f"s{key}"),
        ("XADD", f"x{key}", "*", "event", value), ("XRANGE", f"x{key}", "-", "+"), ("PFADD", f"p{key}", value),
        ("GEOADD", f"g{key}", 13.4, 52.5, word(rng)), ("SETBIT", f"b{key}", abs(number), 1),
        ("PUBLISH", "news", value), ("EVAL", "return {redis.call('GET', KEYS[1]), #ARGV[1]}", 1, f"s{key}", value),
    ]))


def commands(rng, most):
    return [command(rng) for _ in range(rng.randint(0, most))]


def transaction(rng, length):
    return [encode("MULTI"), *(command(rng) for _ in range(length)), encode(rng.choice(["EXEC", "EXEC", "DISCARD"]))]


def session(rng, middle):
    """A client may pipeline its commands, and the network may cut them anywhere."""
    opening = rng.choice([[], [encode("HELLO", 3)], [encode("SELECT", rng.randrange(16))], [b"PING\r\n"]])
    sent = [*opening, *commands(rng, 5), *middle, *commands(rng, 3)]
    if rng.random() < 0.5 and len(sent) < 16:
        return sent
    whole = b"".join(sent)
    cuts = sorted(rng.sample(range(len(whole) + 1), min(len(whole), rng.randrange(5))))
    return [whole[start:end] for start, end in zip([0, *cuts], [*cuts, len(whole)]) if start < end]


def legitimate(rng, sites):
    naming = [encode("CLIENT", "SETNAME", word(rng)), *commands(rng, 2), encode("CLIENT", "GETNAME")]
    return session(rng, rng.choice([[], naming, transaction(rng, rng.choice([1, 3, 31, 32]))]))


def stale_name(rng, sites):
    name = rng.choice([("CLIENT", "SETNAME"), ("HELLO", 2, "SETNAME")])
    use = rng.choice([("CLIENT", "GETNAME"), ("CLIENT", "SETNAME", word(rng)), ("CLIENT", "INFO"), ("RESET",)])
    return session(rng, [encode(*name, word(rng, 1, 90)), *commands(rng, 3), encode(*name, ""), encode(*use)])


BUGS = {
    "long-transaction": lambda rng, sites: session(rng, transaction(rng, rng.randint(33, rng.choice([34, 90])))),
    "stale-name": stale_name,
}
