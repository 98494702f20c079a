"""An attack needs two records from other clients, whatever those hold. Each came on a connection of its own.

Trigger: the server takes only numbers with the right check digits.
Control: the records are overwritten if it takes any text, only capitals and digits, only valid UTF-8, only pairs of
digits, or only text in quotes.
Expected failure: the evidence holds the numbers.
"""

from rig.recordings import FreshDetector
from rig.verdict import expect, open_bug

SOURCE = r"""
static int count;
static int is_any(unsigned char *text) { return 1; }
static int is_account(unsigned char *text) { return !text[strspn(text, "ABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789")]; }
static int is_pairs(unsigned char *text) { return strspn(text, "0123456789 ") == 14; }
static int is_quoted(unsigned char *text) { return *text == '"' && strchr(text + 1, '"'); }
static int is_checked(unsigned char *text) { return strtoull(text, NULL, 10) % 97 == 42; }
static int is_unicode(unsigned char *text) {
    while (*text) {
        if (*text >= 0x80 && *text < 0xc2) return 0;
        int more = (*text >= 0xc0) + (*text >= 0xe0) + (*text >= 0xf0);
        for (text++; more--; text++) if (*text >> 6 != 2) return 0;
    }
    return 1;
}
static void serve(int client) {
    char line[128] = "";
    if (read(client, line, 100) <= 0) return;
    if (!strncmp(line, "PUT ", 4)) count += IS_VALID(line + 4);
    if (*line == '!' && count >= 2) plain_bug(line);
    write(client, "ok", 2);
}
"""
ACCOUNTS = [b"XY12345678900987654321", b"ZW98127634554367218900"]
PHRASES = ["一二三四五六七八九".encode(), "春夏秋冬東西南北".encode()]


def keeps(name, records):
    detector = FreshDetector(name, SOURCE.replace("IS_VALID", f"is_{name}"))
    assert all(detector.server.serves(b"PUT " + record) for record in records)
    assert not detector.server.serves(b"!" * 40)
    evidence = detector.evidence()
    return not any(record[at : at + 12] in evidence for record in records for at in range(len(record) - 11))


@open_bug("verdict-382")
def case():
    assert keeps("any", [ACCOUNTS[0], PHRASES[0]])
    assert keeps("account", ACCOUNTS)
    assert keeps("unicode", PHRASES)
    assert keeps("pairs", [b"06 92 34 56 79", b"07 98 76 54 31"])
    assert keeps("quoted", [b'"#$%&*+,-./:;<"', b'"=>?@[]^_{|}~#"'])
    numbers = [b"%d" % (97 * it + 42) for it in (31415926535897, 27182818284590)]
    expect(keeps("checked", numbers), "other clients' numbers stay on the host")
