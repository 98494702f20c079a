"""Who sits on the committee, by "Who sits" in docs/protocol.md."""

from itertools import zip_longest

from codec import Copyable, H, mix


class Seats(Copyable):
    """A committee, and the nominees, map each host to its term key, in the order of the seats."""

    def __init__(self, roster, registry):
        self.registry, self.size, self.f, self.seed = registry, roster.seats, roster.f, roster.seed
        self.draws, self.redrawn, self.nominees, self.drawn_substitutes = 0, False, {}, None
        self.allows_redraws, self.first_seed = roster.allows_redraws, None
        members, self.substitutes = self.drawn_hosts()
        self.committees = [{host: roster.hosts[host].first_term for host in members}]

    def may_sit(self, host):
        return host in self.registry.hosts and self.registry.hosts[host].eligible and host not in self.registry.leaving

    def drawn_hosts(self):
        """The nominees and the substitutes of the draw with the present seed."""
        a, b = (int.from_bytes(self.seed[at : at + 8], "little") for at in (0, 8))
        hosts, keys = self.registry.hosts, self.registry.rank_keys
        ranked = sorted(filter(self.may_sit, hosts), key=lambda host: mix(mix(keys[host] ^ a) ^ b))
        datacenters = sorted(
            {hosts[n].datacenter for n in ranked}, key=lambda d: H("cordon tie", self.seed, bytes([d]))
        )
        rows = zip_longest(*([host for host in ranked if hosts[host].datacenter == d] for d in datacenters))
        drawn = [host for row in rows for host in row if host is not None][: self.size + self.f + 1]
        self.last_drawn = set(drawn)
        return drawn[: self.size], drawn[self.size :]

    def draw(self):
        self.seed, self.redrawn = H("cordon draw", self.seed, bytes(32)), False
        self.nominate()

    def nominate(self):
        self.draws += 1
        nominees, self.drawn_substitutes = self.drawn_hosts()
        self.nominees = dict.fromkeys(nominees)
        if len(nominees) < self.size:
            self.nominees, self.drawn_substitutes = {}, None

    def allow_redraws(self, _):
        was_allowed, self.allows_redraws = self.allows_redraws, True
        return not was_allowed

    def draw_second(self):
        self.first_seed = self.seed if self.allows_redraws else None
        self.draw()
        self.redrawn = True

    def redraw(self, same):
        if self.nominees or not self.allows_redraws:
            return
        if same:
            self.nominate()
        elif not self.redrawn:
            self.draw_second()
        elif self.first_seed:
            self.seed, self.redrawn = self.first_seed, False
            self.nominate()

    def rotate(self, seed):
        self.seed = seed
        self.draw()
        return True

    def substitute(self, old):
        waiting = self.substitutes if self.drawn_substitutes is None else self.drawn_substitutes
        if (new := next(filter(self.may_sit, waiting), None)) is None:
            return False
        waiting.remove(new)
        seats = self.nominees or self.committees[-1]
        self.nominees = dict((new, None) if host == old else (host, key) for host, key in seats.items())
        return True

    def replace(self, old):
        committee = self.committees[-1]
        if old not in (seats := self.nominees or committee) or self.substitute(old):
            return
        if not self.redrawn:
            self.draw_second()
        elif self.drawn_substitutes is not None:
            self.nominees, self.drawn_substitutes = {}, None
        elif not self.nominees and old in self.registry.leaving:
            self.nominate()
        else:
            kept = dict(holder if seat[0] == old else seat for seat, holder in zip(seats.items(), committee.items()))
            self.nominees = {} if kept == committee else kept

    def expel(self, host):
        return self.leave(host, at_once=True)

    def leave(self, host, at_once=False):
        hosts, leaving, committee = self.registry.hosts, self.registry.leaving, self.committees[-1]
        if host not in hosts or len(hosts.keys() - (leaving - {host})) <= 4 * self.f + 2:
            return False
        if at_once and len(hosts.keys() & committee.keys() - {host}) <= 2 * self.f:
            return False
        if host in committee and not at_once:
            leaving.add(host)
        else:
            leaving.discard(host)
            del hosts[host]
        if host in (self.nominees or committee) and not self.substitute(host):
            self.draw()
        return True

    def hand_over(self):
        """Ends a block: the nominees take their seats once all of them have keys."""
        if self.nominees and all(self.nominees.values()):
            self.committees.append(self.nominees)
            for host in self.registry.leaving - self.nominees.keys():
                self.registry.leaving.remove(host)
                del self.registry.hosts[host]
            if self.drawn_substitutes is not None:
                self.substitutes = self.drawn_substitutes
            self.nominees, self.drawn_substitutes = {}, None
