"""Requests for nginx, written by someone who had not seen how the sandbox works."""
import base64
import string

WORD = string.ascii_letters + string.digits
PRINTABLE = WORD + "!#$%&'()*+-./:;<=>?@[]^_`{|}~"
AGENTS = ["Mozilla/5.0 (X11; Linux x86_64; rv:128.0) Gecko/20100101 Firefox/128.0", "curl/8.5.0", "Go-http-client/1.1",
          "Mozilla/5.0 (iPhone; CPU iPhone OS 17_4 like Mac OS X) AppleWebKit/605.1.15 Mobile/15E148", "",
          "Mozilla/5.0 (compatible; ExampleBot/2.1; +http://crawler.example/)", "python-requests/2.31"]
FILES = ["/", "/index.html", "/about.html", "/docs/", "/static/site.css", "/static/logo.png", "/docs/../about.html",
         "//static///site.css", "/%61bout.html", "/./docs/index.html"]
TAG_BYTES = 48


def text(rng, size, alphabet=WORD):
    return "".join(rng.choices(alphabet, k=size))


def size(rng, most):
    """Usually small, and otherwise near a power of two or anywhere up to `most`."""
    edge = 2 ** rng.randint(4, 13) + rng.randint(-2, 2)
    return min(most, rng.choices([rng.randint(1, 24), edge, rng.randint(1, most)], [8, 2, 1])[0])


def escaped(rng, most):
    return text(rng, size(rng, most), list(WORD) + ["%20", "%C3%A9", "%26", "+", "-", ".", "~", "%25"])


def address(rng):
    return rng.choice([".".join(str(rng.randrange(256)) for _ in range(4)), f"2001:db8::{rng.randrange(65536):x}", "unknown"])


def chain(rng):
    return rng.choice([", ", ","]).join(address(rng) for _ in range(rng.choice([1, 1, 1, 2, 3, 8, 60])))


def api(rng):
    return f"/api/{escaped(rng, 200)}"


def path(rng):
    return rng.choice([
        rng.choice(FILES), rng.choice(FILES), rng.choice(FILES), api(rng), api(rng), "/docs", "/static/", "/hello",
        f"/hello?name={escaped(rng, 2000)}", "/news.shtml?title=" + text(rng, size(rng, 900), WORD + "<>\"'"),
        f"/blog/{rng.randrange(10 ** rng.randint(1, 20))}/{escaped(rng, 500)}", f"/old/{escaped(rng, 1500)}",
        f"/private/{escaped(rng, 30)}", f"/{escaped(rng, 100)}.php", f"/{escaped(rng, 3000)}", "/../outside"])


def tags(rng, longest):
    """A list of entity tags, none of which is longer than `longest`."""
    sizes = [rng.choice([rng.randint(2, longest), longest, longest - 1]) for _ in range(rng.choice([1, 1, 2, 5, 30]))]
    return [rng.choice(["", "", "W/"]) + f'"{text(rng, n - 2)}"' for n in sizes]


def ranges(rng):
    def one():
        start = rng.randrange(rng.choice([40, 700, 5000]))
        return rng.choice([f"{start}-", f"-{start}", f"{start}-{start + rng.randrange(300)}", f"0-{2 ** 63 - 1}"])
    return "bytes=" + ",".join(one() for _ in range(rng.choice([1, 1, 2, 3, 20])))


def usual_headers(rng):
    """The headers of any request. None of them matters to a planted bug."""
    login = rng.choice(["admin:example", f"{text(rng, size(rng, 300))}:{text(rng, size(rng, 900))}", "nobody", ":"])
    cookies = [f"{rng.choice(['session', text(rng, 5)])}={text(rng, size(rng, 900))}" for _ in range(rng.randint(1, 6))]
    chances = [
        (.9, "User-Agent", rng.choice(AGENTS)), (.8, "Accept", "text/html,application/xml;q=0.9,*/*;q=0.8"),
        (.6, "Accept-Encoding", "gzip, deflate, br"), (.4, "Accept-Language", "fr-CH, fr;q=0.9, en;q=0.8"),
        (.4, "Cookie", "; ".join(cookies)), (.05, "Cookie", cookies[0]), (.12, "Range", ranges(rng)),
        (.3, "Referer", f"https://search.example/?q={escaped(rng, 1000)}"), (.03, "If-Range", '"5f-2a5"'),
        (.2, "Authorization", "Basic " + base64.b64encode(login.encode()).decode()), (.05, "Via", "1.1 cache"),
        (.1, "If-Modified-Since", rng.choice(["Sun, 06 Nov 1994 08:49:37 GMT", "Sunday, 06-Nov-94 08:49:37 GMT", "soon"])),
        (.03, "X-Name", "Zo\xc3\xab \xe2\x82\xac"), (.03, "X_Underscore", "1")]
    headers = [(name, value) for chance, name, value in chances if rng.random() < chance]
    for _ in range(rng.choice([0, 0, 0, 0, 1, 2, 5, 19, 21, 45])):
        headers.append((f"X-{text(rng, size(rng, 140))}", text(rng, size(rng, 600), PRINTABLE)))
    return headers


def request(rng, sites, target, headers, methods=("GET",) * 12 + ("HEAD", "POST", "POST", "PUT", "DELETE", "OPTIONS")):
    method, site = rng.choice(methods), f"site{rng.randrange(sites)}.example"
    host = rng.choice([site] * 5 + [f"www.{site}", site.upper(), f"{site}:8080", f"{site}.", "[::1]", "other.example"])
    version = "HTTP/1.0" if rng.random() < .05 else "HTTP/1.1"
    if "?" not in target and rng.random() < .3:
        target += "?" + "&".join(f"{text(rng, 4)}={escaped(rng, 200)}" for _ in range(rng.randint(1, 6)))
    if rng.random() < .03:
        target = f"http://{site}{target}"
    headers, body = [("Host", host), *headers, *usual_headers(rng)], ""
    if method in ("POST", "PUT"):
        body = rng.randbytes(size(rng, 40000)).decode("latin-1")
        if version == "HTTP/1.1" and rng.random() < .35:
            step = rng.randint(1 + len(body) // 50, len(body))
            chunks = [body[at:at + step] for at in range(0, len(body), step)] + [""]
            body = "".join(f"{len(chunk):x}\r\n{chunk}\r\n" for chunk in chunks)
            headers.append(("Transfer-Encoding", "chunked"))
        else:
            headers.append(("Content-Length", len(body)))
    rng.shuffle(headers)
    case, gap = rng.choice([str, str, str, str.lower, str.upper]), rng.choice([" ", " ", " ", "", "  "])
    lines = "".join(f"{case(name)}:{gap}{value}\r\n" for name, value in headers)
    return f"{method} {target} {version}\r\n{lines}\r\n{body}".encode("latin-1")


def legitimate(rng, sites):
    """Ordinary requests, and many that stop one step short of a bug."""
    target, headers = path(rng), []
    if rng.random() < .35:
        count = 1 if target.startswith("/api/") else rng.choice([1, 1, 2, 9])
        headers += [("X-Forwarded-For", chain(rng)) for _ in range(count)]
    if rng.random() < .3:
        reaches_a_file = not target.startswith(("/api/", "/hello", "/old/"))
        listed = ",".join(tags(rng, TAG_BYTES - 1 if reaches_a_file else 200))
        headers.append((rng.choice(["If-None-Match", "If-None-Match", "If-Match"]), rng.choice([listed] * 9 + ["*"])))
    connection = rng.choice([None, "keep-alive", "close"])
    if connection:
        headers.append(("Connection", connection))
    if connection == "close" and rng.random() < .4:
        headers.append(("Keep-Alive", rng.choice(["300", "timeout=5, max=100"])))
    return request(rng, sites, target, headers)


def forwarded_separators(rng, sites):
    """An overrun inside a pool: the length of the joined X-Forwarded-For headers allows for only one separator."""
    values = [rng.choice([address(rng), chain(rng), text(rng, size(rng, 1500)), "", "a"])
              for _ in range(rng.choice([2, 2, 3, 5, 6, 7, 8, rng.randint(2, 60)]))]
    return request(rng, sites, api(rng), [("X-Forwarded-For", value) for value in values])


def long_entity_tag(rng, sites):
    """An overrun on the stack: each entity tag is copied to a buffer of 48 bytes."""
    listed = tags(rng, 40)
    length = rng.choice([TAG_BYTES, TAG_BYTES + 1, rng.randint(TAG_BYTES, 100), rng.randint(TAG_BYTES, 6000)])
    listed.insert(rng.randint(0, len(listed)), rng.choice([f'"{text(rng, length - 2)}"', text(rng, length, PRINTABLE)]))
    header = (rng.choice(["If-None-Match", "If-Match"]), rng.choice([",", ", "]).join(listed))
    return request(rng, sites, rng.choice(FILES), [header], ("GET", "GET", "HEAD"))


def keep_alive_header(rng, sites):
    """A use after free: the Keep-Alive header is read after the request's pool is destroyed."""
    value = rng.choice(["300", "0", "", f"timeout={rng.randrange(99)}, max={rng.randrange(999)}", text(rng, size(rng, 4000))])
    headers = [("Keep-Alive", value)] + rng.choice([[], [("Connection", "keep-alive")]])
    return request(rng, sites, path(rng), headers)


BUGS = {"forwarded-separators": forwarded_separators, "long-entity-tag": long_entity_tag,
        "keep-alive-header": keep_alive_header}
