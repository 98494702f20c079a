"""The hosts, tokens and operators that a log has enrolled, by the table under "Who sits" in docs/protocol.md."""

from collections import namedtuple

from blocks import Host
from codec import Copyable, H, number

TOKENS, USES = 1024, 1 << 20
Token = namedtuple("Token", "datacenter uses eligible granted randomness")


class Registry(Copyable):
    """`hosts` has only those that are still enrolled. Each command's method returns whether it takes effect."""

    def __init__(self, roster):
        self.hosts, self.datacenters = dict(enumerate(roster.hosts)), list(roster.datacenters)
        self.names, self.rank_keys = [f"host-{host}" for host in self.hosts], list(self.hosts)
        self.operators = {f"operator-{n}": operator for n, operator in enumerate(roster.operators)}
        self.changed_at, self.identities = {}, {host.identity for host in roster.hosts}
        self.keys_held = {(n, host.identity) for n, host in self.hosts.items()}
        self.needed, self.tokens, self.leaving = roster.operators_needed, {}, set()

    def signing_keys(self, operators=None):
        return {n: keys[0] for n, keys in enumerate((operators or self.operators).values()) if keys and keys[0]}

    def named(self, name):
        return next((host for host in self.hosts if self.names[host] == name), None)

    def enrol(self, name, record, rank_key):
        self.hosts[len(self.names)] = record
        self.identities.add(record.identity)
        self.keys_held.add((len(self.names), record.identity))
        self.names.append(name)
        self.rank_keys.append(rank_key)

    def join(self, index, applicant):
        token, (moving,) = self.tokens.get(applicant.token), applicant.moving or [None]
        may_stay = applicant.supersedes is not None and applicant.supersedes >= self.changed_at.get(moving, 0)
        others = [host for n, host in self.hosts.items() if not (may_stay and n == moving)]
        if not token or applicant in token.granted or any(host.address == applicant.address for host in others):
            return False
        same_identity = next((n for n, host in self.hosts.items() if host.identity == applicant.identity), None)
        if not self.named(applicant.name) == same_identity == moving:
            return False
        if applicant.identity in self.identities if moving is None else applicant.seen < self.changed_at.get(moving, 0):
            return False
        if moving is None:
            self.datacenters += [token.datacenter] * (token.datacenter not in self.datacenters)
            keys, datacenter = applicant[3:7], self.datacenters.index(token.datacenter)
            use = number(len(token.granted) + 1)
            rank_key = int.from_bytes(H("cordon joiner", token.randomness, applicant.token, use)[:8], "little")
            self.enrol(applicant.name, Host(*keys, datacenter, token.eligible), rank_key)
        elif self.datacenters[self.hosts[moving].datacenter] == token.datacenter:
            self.hosts[moving] = self.hosts[moving]._replace(address=applicant.address)
            self.changed_at[moving] = index
        else:
            return False
        self.tokens[applicant.token] = token._replace(uses=token.uses - 1, granted=token.granted | {applicant})
        return token.uses > 1 or self.withdraw(applicant.token)

    @staticmethod
    def are_distinct(records):
        return len({it.address for it in records}) == len({it.identity for it in records}) == len(records)

    def add_hosts(self, argument):
        first, hosts = argument
        if first != len(self.names) or any(self.named(name) is not None for name, _ in hosts):
            return False
        if not self.are_distinct([*self.hosts.values(), *(record for _, record in hosts)]):
            return False
        for host, (name, record) in enumerate(hosts, first):
            self.enrol(name, record, host)
        return True

    def update(self, index, argument):
        host, record = argument
        is_enrolled_there = host in self.hosts and self.hosts[host].datacenter == record.datacenter
        if effective := is_enrolled_there and self.are_distinct((self.hosts | {host: record}).values()):
            self.hosts[host], self.changed_at[host] = record, index
            self.identities.add(record.identity)
            self.keys_held.add((host, record.identity))
        return effective

    def token(self, argument, randomness):
        key, datacenter, uses, _, eligible = argument
        if key in self.tokens or len(self.tokens) >= TOKENS or uses + sum(t.uses for t in self.tokens.values()) > USES:
            return False
        self.tokens[key] = Token(datacenter, uses, eligible, frozenset(), randomness)
        return True

    def withdraw(self, key):
        return bool(self.tokens.pop(key, None))

    def operator(self, argument):
        after = self.operators | dict([argument])
        keys = [key for keys in after.values() if keys for key in keys if key]
        if effective := len(set(keys)) == len(keys) and self.needed <= len(self.signing_keys(after)):
            self.operators = after
        return effective

    def threshold(self, needed):
        if effective := 1 <= needed <= len(self.signing_keys()):
            self.needed = needed
        return effective
