"""Requests for the example's sites, and variants of the bugs in bugs.patch."""
import base64
import string

AGENTS = ["Mozilla/5.0 (X11; Linux x86_64; rv:128.0) Gecko/20100101 Firefox/128.0", "curl/8.5.0",
          "Mozilla/5.0 (Windows NT 10.0; Win64; x64) AppleWebKit/537.36 Chrome/126.0 Safari/537.36", "ExampleBot/2.1"]
PATHS = ["/", "/", "/about.html", "/docs/", "/docs", "/static/site.css", "/static/logo.png", "/news.shtml", "/hello",
         "/old/page", "/private/report", "/api/orders", "/index.php", "/blog/12/first-post", "/missing/../a%20b.html"]


def word(rng, low, high):
    return "".join(rng.choices(string.ascii_lowercase + string.digits, k=rng.randint(low, high)))


def request(rng, sites, path=None, query=None, password=None):
    path = path or rng.choice(PATHS)
    if query is None and rng.random() < 0.4:
        query = f"{rng.choice(['name', 'title', 'q'])}={word(rng, 0, 200)}"
    headers = {"User-Agent": rng.choice(AGENTS), "Accept": "text/html,*/*;q=0.8"}
    optional = {
        "Cookie": f"theme=dark; session={word(rng, 8, 900)}",
        "Referer": f"https://{word(rng, 3, 20)}.example/{word(rng, 0, 80)}",
        "Range": f"bytes={rng.randint(0, 30)}-{rng.randint(30, 900)}" + rng.choice(["", ",-20"]),
        "If-Modified-Since": "Sun, 06 Nov 1994 08:49:37 GMT",
        "X-Forwarded-For": f"192.0.2.{rng.randint(1, 254)}",
        "Connection": rng.choice(["close", "keep-alive"]),
    }
    headers |= {name: value for name, value in optional.items() if rng.random() < 0.3}
    if password or rng.random() < 0.15:
        credentials = f"admin:{password or rng.choice(['example', word(rng, 1, 110)])}"
        headers["Authorization"] = "Basic " + base64.b64encode(credentials.encode()).decode()
    method, body = rng.choice(["GET", "GET", "GET", "HEAD"]), ""
    if path.startswith(("/api/", "/index.php")) and rng.random() < 0.6:
        method, body = "POST", word(rng, 1, rng.choice([100, 20_000]))
        if rng.random() < 0.3:
            headers["Transfer-Encoding"], body = "chunked", f"{len(body):x}\r\n{body}\r\n0\r\n\r\n"
        else:
            headers["Content-Length"] = len(body)
    headers["Host"] = f"{rng.choice(['', 'www.'])}site{rng.randrange(sites)}.example"
    lines = [f"{name}: {value}\r\n" for name, value in headers.items()]
    rng.shuffle(lines)
    return f"{method} {path}{'?' + query if query else ''} HTTP/1.1\r\n{''.join(lines)}\r\n{body}".encode()


def legitimate(rng, sites):
    return request(rng, sites)


BUGS = {
    "long-password": lambda rng, sites: request(rng, sites, password=word(rng, 122, rng.choice([130, 3000]))),
    "long-redirect": lambda rng, sites: request(rng, sites, rng.choice(["/docs", "//docs", "/a/../d%6fcs"]),
                                                query=word(rng, 250, rng.choice([260, 3000]))),
}
