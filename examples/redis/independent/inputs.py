"""Sessions for Redis, written by someone who had not seen how the sandbox works."""
import string

WORD = string.ascii_letters + string.digits
NUMBER_BYTES = 128
SCRIPTS = [
    "return redis.call('SET', KEYS[1], ARGV[1])", "return {1, 'two', {3, ARGV[1]}, redis.call('TYPE', KEYS[1])}",
    "return cjson.decode(cjson.encode({name = ARGV[1], list = {1, 2.5, true}})).name",
    "return cmsgpack.unpack(cmsgpack.pack(ARGV[1]))", "return redis.sha1hex(ARGV[1]:rep(3):upper())",
    "local t = {} for i = 1, 200 do t[i] = tostring(i * 7 % 31) end table.sort(t) return table.concat(t, ',')",
    "return struct.pack('>I2c0', #ARGV[1] % 65536, ARGV[1])", "return redis.pcall('INCR', KEYS[1])", "return nosuch.field",
    "return (string.gsub(ARGV[1], '%d+', '<%0>'))", "this is not Lua",
    "local function f(n) if n == 0 then return 0 end return 1 + f(n - 1) end return f(150)"]
# Each capital in braces is drawn afresh: V a value, W a word, N a small number, I any integer, F a float.
FAMILIES = [
    "SET {K} {V}|SET {K} {I} EX 9000|GET {K}|APPEND {K} {V}|STRLEN {K}|INCR {K}|DECRBY {K} {I}|INCRBYFLOAT {K} {F}|"
    "SETRANGE {K} {N} {V}|GETDEL {K}|MSET {K} {V} {W} {V}|MGET {K} {W}|GETEX {K} PERSIST|SETBIT {K} {N} 1|BITCOUNT {K}|"
    "BITPOS {K} 0|BITOP XOR {K} {K} {W}|BITFIELD {K} INCRBY i13 {N} {I} GET u4 0|GETRANGE {K} 0 -1",
    "RPUSH {K} {V} {V} {I}|LPUSH {K} {V}|LRANGE {K} {I} {I}|LPOP {K} {N}|LINSERT {K} BEFORE {W} {V}|LSET {K} 0 {V}|"
    "LTRIM {K} 1 -1|LMOVE {K} {K} LEFT RIGHT|LPOS {K} {W}|LREM {K} 0 {W}|SORT {K} ALPHA DESC|LINDEX {K} {I}",
    "HSET {K} {W} {V} {W} {I}|HGETALL {K}|HINCRBY {K} {W} {I}|HINCRBYFLOAT {K} {W} {F}|HDEL {K} {W}|HSCAN {K} 0|"
    "HRANDFIELD {K} -3 WITHVALUES|HMGET {K} {W} {W}",
    "SADD {K} {I} {I} {N}|SADD {K} {V} {W}|SMEMBERS {K}|SREM {K} {N}|SUNIONSTORE {K} {K} {W}|SINTERCARD 1 {K}|"
    "SRANDMEMBER {K} {N}|SSCAN {K} 0 MATCH *[a-f]?*",
    "ZADD {K} {F} {V} {I} {W}|ZINCRBY {K} {F} {W}|ZRANGE {K} 0 -1 WITHSCORES|ZRANGEBYSCORE {K} -inf ({N}|ZPOPMIN {K}|"
    "ZRANGEBYLEX {K} [{W} +|ZUNIONSTORE {K} 2 {K} {K} WEIGHTS 2 {F}|ZRANK {K} {W}",
    "GEOADD {K} 13.{N} 38.{N} {W}|GEOSEARCH {K} FROMLONLAT 13 38 BYRADIUS {N} km ASC WITHDIST|GEOHASH {K} {W}",
    "PFADD {K} {V} {V} {W}|PFCOUNT {K}|PFMERGE {K} {K}",
    "XADD {K} * {W} {V}|XADD {K} MAXLEN ~ 5 * {W} {I}|XRANGE {K} - +|XREVRANGE {K} + - COUNT 2|XLEN {K}|XREAD STREAMS {K} 0"]
ANYWHERE = ("PING|ECHO {V}|TYPE {K}|DEL {K}|UNLINK {K}|EXPIRE {K} 9000|TTL {K}|COPY {K} {W}|RENAME {K} {W}|DUMP {K}|KEYS *|"
            "OBJECT ENCODING {K}|MEMORY USAGE {K}|SCAN 0|DBSIZE|CLIENT SETNAME {W}|HELLO 3|HELLO 2|TIME|PUBLISH {W} {V}|"
            "COMMAND INFO get|CONFIG GET maxmemory*|INFO keyspace|CLIENT INFO|NOSUCH {V}|GET|LPUSH {K} {V}|WATCH {K}")


def word(rng, size=None):
    return "".join(rng.choices(WORD, k=size or rng.choice([1, 1, 3, 8])))


def value(rng):
    edge = rng.choice([31, 44, 64, 127, 255, 4096, 8192, 16384, 32768]) + rng.randint(-1, 1)
    size = rng.choices([rng.randint(0, 30), rng.randint(0, 300), edge], [20, 4, 1])[0]
    return rng.choice([rng.randbytes(size).decode("latin-1"), rng.randbytes(size).hex()[:size]])


def integer(rng):
    return rng.choice([1, -1]) * rng.choice([rng.randrange(20), 2 ** rng.choice([7, 12, 15, 31, 63]) + rng.randint(-1, 1)])


def digits(rng, size):
    return rng.choice(["0.", "1.", "-3", "00"]) + "".join(rng.choices(string.digits, k=size - 2))


def fill(rng, template, key):
    makers = {"K": lambda: key, "V": lambda: value(rng), "W": lambda: word(rng), "N": lambda: rng.randrange(300),
              "I": lambda: integer(rng), "F": lambda: rng.choice([rng.uniform(-99, 99), "1e17", "5.0e-3", "inf", 3])}
    return [part.format(**{name: make() for name, make in makers.items() if f"{{{name}}}" in part})
            for part in template.split()]


def ordinary(rng):
    """A few everyday commands on one key."""
    key, family = f"{word(rng)}:{rng.randrange(99)}", rng.choice(FAMILIES).split("|")
    templates = family[:1] + [rng.choice(family if rng.random() < .8 else ANYWHERE.split("|"))
                              for _ in range(rng.choice([0, 1, 2, 4, 9]))]
    commands = [fill(rng, template, key) for template in templates]
    if rng.random() < .03:
        commands.append(rng.choice([["SADD", f"{key}s"], ["RPUSH", f"{key}l"], ["HSET", f"{key}h"], ["ZADD", f"{key}z"]])
                        + list(range(2 * rng.choice([64, 128, 129, 256, 257, 513]))))
    if rng.random() < .12:
        commands.append(["EVAL", rng.choice(SCRIPTS), 1, key, value(rng)])
    return commands


def encode(rng, command):
    parts = [str(part) for part in command]
    parts[0] = rng.choice([parts[0], parts[0], parts[0].lower()])
    if rng.random() < .1 and all(part.isascii() and part.isalnum() for part in parts):
        return (" ".join(parts) + "\r\n").encode()
    return (f"*{len(parts)}\r\n" + "".join(f"${len(part)}\r\n{part}\r\n" for part in parts)).encode("latin-1")


def session(rng, commands):
    """Puts the commands among ordinary ones, runs the last one in one of several ways, and cuts it all into messages."""
    *commands, last = commands
    for _ in range(rng.choice([0, 0, 1, 3])):
        at = rng.randint(0, len(commands))
        commands[at:at] = ordinary(rng)
    if rng.random() < .15:
        commands.insert(0, rng.choice([["SELECT", rng.randrange(16)], ["HELLO", 3]]))
    commands += rng.choices([[last], [["MULTI"], last, ["PING"], ["EXEC"]],
                             [["EVAL", "return redis.pcall(unpack(ARGV))", 0, *last]]], [6, 1, 1])[0]
    if rng.random() < .3:
        commands += ordinary(rng)
    messages, style = [encode(rng, command) for command in commands], rng.random()
    if style < .4 and len(messages) <= 12:
        return messages
    whole = b"".join(messages)
    cuts = [0, *sorted(rng.sample(range(1, len(whole)), rng.choice([0, 0, 1, 2, 3]))), len(whole)]
    return [whole[start:end] for start, end in zip(cuts, cuts[1:])]


def consumer_group(rng):
    """Commands that leave entries pending for a consumer, and commands that look at who owns a pending entry."""
    key, group, reader, other = (f"{name}{word(rng, rng.choice([1, 5, 40, 300]))}" for name in "sgcd")
    ids = [f"{n + 1}-{rng.randrange(3)}" for n in range(rng.choice([1, 1, 2, 5, 20]))]
    setup = [["XADD", key, id, word(rng), value(rng)] for id in ids]
    setup.insert(rng.randint(0, len(setup)), ["XGROUP", "CREATE", key, group, 0, "MKSTREAM"])
    setup.append(rng.choice([["XREADGROUP", "GROUP", group, reader, "STREAMS", key, ">"],
                             ["XCLAIM", key, group, reader, 0, *ids, "FORCE"]]))
    use = rng.choice([
        [["XACK", key, group, rng.choice(ids)]], [["XPENDING", key, group, "-", "+", 10]], [["XINFO", "STREAM", key, "FULL"]],
        [["XCLAIM", key, group, other, 0, rng.choice(ids)]], [["XAUTOCLAIM", key, group, other, 0, "0-0"]],
        [["XDEL", key, ids[0]], ["XAUTOCLAIM", key, group, other, 0, "0-0", "JUSTID"]],
        [["XDEL", key, ids[0]], ["XCLAIM", key, group, other, 0, ids[0]]],
        [["XGROUP", "SETID", key, group, 0], ["XREADGROUP", "GROUP", group, other, "STREAMS", key, ">"]]])
    return setup, ["XGROUP", "DELCONSUMER", key, group, reader], ["XACK", key, group, *ids], use


def parse_float(rng, number):
    key, field = f"f{word(rng)}", word(rng)
    return rng.choice([[["INCRBYFLOAT", key, number]], [["SET", key, number], ["INCRBYFLOAT", key, "1.5"]],
                       [["HINCRBYFLOAT", key, field, number]], [["HSET", key, field, number], ["HINCRBYFLOAT", key, field, 2]],
                       [["RPUSH", key, "x"], ["BLPOP", key, number]], [["ZADD", key, 1, "x"], ["BZPOPMIN", key, number]]])


def stored_string(rng):
    """Commands that store a string in one of several ways, its key and its length."""
    key, content = f"r{word(rng)}", rng.choice([value(rng) or "x", word(rng, rng.randint(1, 60)), str(rng.randrange(10 ** 9))])
    return rng.choice([[["SET", key, content]], [["MSET", key, content]], [["SETRANGE", key, 0, content]],
                       [["SET", key, content[:1]], ["APPEND", key, content[1:]]],
                       [["SET", "source", content], ["COPY", "source", key]]]), key, len(content)


def legitimate(rng, sites):
    """Ordinary sessions, and many that stop one step short of a bug."""
    kind = rng.random()
    if kind < .15:
        setup, delete, acknowledge, use = consumer_group(rng)
        commands = setup + rng.choice([use, use + [delete], [acknowledge, delete] + use, [delete],
                                       [delete[:-1] + ["stranger"]] + use, [delete, ["DEL", delete[2]]]])
    elif kind < .27:
        commands = parse_float(rng, digits(rng, rng.choice([NUMBER_BYTES - 1, rng.randint(3, NUMBER_BYTES - 1), 5120, 6000])))
    elif kind < .4:
        commands, key, length = stored_string(rng)
        start = rng.choice([0, rng.randint(-length, length), length - 1, length + 5])
        commands.append(["GETRANGE", key, start, rng.choice([-1, length - 1, length, rng.randint(-length, length)])])
    else:
        commands = ordinary(rng)
    return session(rng, commands)


def deleted_consumer(rng, sites):
    """A use after free, which takes five commands or more: pending entries outlive the consumer that they point to."""
    setup, delete, _, use = consumer_group(rng)
    return session(rng, setup + [delete] + use)


def long_float(rng, sites):
    """An overrun on the stack: a number is copied to a buffer of 128 bytes, after a check for 5,120."""
    size = rng.choice([NUMBER_BYTES, NUMBER_BYTES + 1, rng.randint(NUMBER_BYTES, 300), rng.randint(NUMBER_BYTES, 5119)])
    return session(rng, parse_float(rng, rng.choice([digits(rng, size), word(rng, size)])))


def range_past_end(rng, sites):
    """An over-read of the heap, or of the stack for an integer: GETRANGE does not cut its end to the string's length."""
    commands, key, length = stored_string(rng)
    end = length + rng.choice([1, 2, rng.randint(1, 64), rng.randint(1, 2000), rng.randint(1, 100_000)])
    return session(rng, commands + [[rng.choice(["GETRANGE", "SUBSTR"]), key, rng.randint(-length, length - 1), end]])


BUGS = {"deleted-consumer": deleted_consumer, "long-float": long_float, "range-past-end": range_past_end}
