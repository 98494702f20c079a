"""The builds and signatures that a log puts in force, by "What is enforced" and "Several builds at once" in docs/protocol.md."""

from codec import Copyable, Invalid, Reader, number


def build_of(signature):
    return Reader(signature).number()


def name_of(signature):
    return signature[-16:]


class Services(Copyable):
    """`names[build]` is a build's service, and `activated[build]` the index that enrolled it.

    `enrolled[service]` ends with its newest build. The `shared` builds are those too that were retired singly.
    A *bug* is a service with the first of the bug's names.
    """

    def __init__(self, modules):
        self.names, self.digests, self.enrolled, self.shared, self.activated = [], [], {}, set(), {}
        self.enforced, self.revoked, self.signatures, self.first_names, self.revoked_bugs = {}, {}, {}, {}, {}
        self.retired = {}
        for module in modules:
            self.enrol(0, module)

    def apply(self, index, kind, argument):
        """Returns whether the entry takes effect."""
        if kind in ("activate", "successors"):
            raise Invalid(f"only the first release gives the command `{kind}`")
        if kind not in ("signature", "revoke", "allow"):
            return getattr(self, kind)(index, argument)
        signature = argument if kind == "signature" else self.signatures.get(argument)
        if not signature or build_of(signature) not in self.shared:
            return False
        return self.order(index, signature) if kind == "signature" else self.decide(kind, argument, signature)

    def bug(self, signature):
        service, name = self.names[build_of(signature)], name_of(signature)
        return service, self.first_names.get((service, name), name)

    def knows(self, service, name):
        builds = {build for build in self.shared if self.names[build] == service}
        has_entry = any(number(it) + name in self.signatures.values() for it in builds)
        return has_entry or (service, name) in self.first_names

    def new_build(self, index, service, digest):
        self.shared.add(build := len(self.names))
        self.names.append(service)
        self.digests.append(digest)
        self.activated[build] = index
        return build

    def enrol(self, index, module):
        if is_new := module[0] not in self.enrolled:
            self.enrolled[module[0]] = (self.new_build(index, *module),)
        return is_new

    def reenrol(self, index, argument):
        service, digest, revoked, *_ = argument
        if is_new := self.enrol(index, (service, digest)):
            self.revoked_bugs |= {(service, bug): index for bug in revoked}
        return is_new

    def retire(self, index, service):
        self.shared = {build for build in self.shared if self.names[build] != service}
        self.first_names = {key: name for key, name in self.first_names.items() if key[0] != service}
        self.revoked_bugs = {bug: entry for bug, entry in self.revoked_bugs.items() if bug[0] != service}
        return bool(self.enrolled.pop(service, ()))

    def add_build(self, index, argument):
        service, digest, moves, is_newest = argument
        builds = self.enrolled.get(service, ())
        same = [build for build in builds if self.digests[build] == digest]
        if not builds or len(moves) > 1900 or len(builds) - len(same) >= 32:
            return False
        for old, new in [move for move in moves if self.knows(service, move[0]) and not self.knows(service, move[1])]:
            self.first_names.setdefault((service, new), self.first_names.get((service, old), old))
        build = same[0] if same else self.new_build(index, service, digest)
        if is_newest or not same:
            others = tuple(it for it in builds if it != build)
            self.enrolled[service] = (*others, build) if is_newest else (*others[:-1], build, others[-1])
        return True

    def retire_builds(self, index, builds):
        service = next((name for name, its in self.enrolled.items() if builds and set(builds) < set(its)), None)
        if service:
            self.enrolled[service] = tuple(build for build in self.enrolled[service] if build not in builds)
            self.retired |= dict.fromkeys(builds, index)
        return bool(service)

    def bar(self, index, signature):
        build = build_of(signature)
        if build not in self.shared or build in self.retired or self.knows(self.names[build], name_of(signature)):
            return False
        bug = self.bug(signature)
        self.first_names[bug], self.revoked_bugs[bug], self.signatures[index] = bug[1], index, signature
        return True

    def order(self, index, signature):
        if signature in self.enforced or signature in self.revoked:
            return False
        (self.revoked if self.bug(signature) in self.revoked_bugs else self.enforced)[signature] = index
        self.signatures[index] = signature
        return True

    def decide(self, kind, entry, signature):
        """Revokes or allows a bug, under all its names."""
        bug = self.bug(signature)
        source, target = (self.enforced, self.revoked) if kind == "revoke" else (self.revoked, {})
        if source.get(signature) != entry and (kind == "revoke" or self.revoked_bugs.get(bug) != entry):
            return False
        for kin in [it for it in source if build_of(it) in self.shared and self.bug(it) == bug]:
            target[kin] = source.pop(kin)
        if kind == "revoke":
            self.revoked_bugs[bug] = entry
        else:
            del self.revoked_bugs[bug]
        return True
