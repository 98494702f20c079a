"""The builds and signatures that a log puts in force, by "What is enforced" in docs/protocol.md."""

from codec import Copyable, Reader


def build_of(signature):
    return Reader(signature).number()


def name_of(signature):
    return signature[-16:]


class Services(Copyable):
    """`names[build]` is a build's service. `activated` and `retired` give the indexes at which its use began and ended."""

    def __init__(self, names):
        self.names, self.active, self.staged = list(names), {name: build for build, name in enumerate(names)}, {}
        self.activated, self.retired, self.changed = dict.fromkeys(range(len(names)), 0), {}, {}
        self.enforced, self.revoked, self.signatures, self.successors = {}, {}, {}, {}

    def apply(self, index, kind, argument):
        """Returns whether the entry takes effect."""
        if kind == "enrol":
            return self.enrol(index, argument)
        if kind == "activate":
            return self.activate(index, *argument)
        if kind == "successors":
            return self.add_successors(*argument)
        if kind == "retire":
            builds = [live.pop(argument) for live in (self.active, self.staged) if argument in live]
            self.retired |= dict.fromkeys(builds, index)
            return bool(builds)
        signature = argument if kind == "signature" else self.signatures.get(argument)
        if not signature or build_of(signature) >= len(self.names):
            return False
        is_watched = kind == "revoke" and self.is_watched(build_of(signature), argument)
        if build_of(signature) in self.retired and not is_watched:
            return False
        if kind == "signature" and signature not in self.enforced and signature not in self.revoked:
            self.enforced[signature], self.signatures[index] = index, signature
        elif kind == "revoke" and self.enforced.get(signature) == argument:
            self.revoked[signature] = self.enforced.pop(signature)
        elif kind == "allow" and self.revoked.get(signature) == argument:
            del self.revoked[signature]
        else:
            return False
        self.changed[self.active[self.names[build_of(signature)]] if is_watched else build_of(signature)] = index
        return True

    def is_watched(self, build, entry):
        """Whether the entry is of an earlier build of an enrolled service, and no activation has carried it over."""
        is_earlier = build in self.activated and build < self.active.get(self.names[build], -1)
        return is_earlier and all(entry != old for it in self.activated for _, old in self.successors.get(it, ()))

    def enrol(self, index, name):
        build = len(self.names)
        self.names.append(name)
        if name in self.staged:
            self.retired[self.staged[name]] = index
        if name in self.active:
            self.staged[name] = build
        else:
            self.active[name], self.activated[build] = build, index
        return True

    def add_successors(self, build, kept, added):
        earlier = self.successors.get(build, ())
        whole = earlier[:kept] + added
        if build not in self.staged.values() or kept > len(earlier) or len(added) > 7900 or list(whole) != sorted(whole):
            return False
        self.successors[build] = whole
        return True

    def activate(self, index, build, carried_through, successors):
        name = self.names[build]
        if self.staged.get(name) != build or self.changed.get(self.active[name], 0) > carried_through:
            return False
        if not self.add_successors(build, len(self.successors.get(build, ())), successors):
            return False
        self.retired[self.active[name]], self.activated[build] = index, index
        self.active[name] = self.staged.pop(name)
        return True
