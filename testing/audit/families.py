"""Several builds of a service that share their signatures, by "Several builds at once" in docs/protocol.md."""

from typing import Any

from codec import number

from services import Services, build_of, name_of


class Families(Services):
    """`enrolled[service]` ends with its newest build. A *bug* is a service with the first of the bug's names."""

    def __init__(self, modules: list[tuple[str, bytes]]) -> None:
        super().__init__([name for name, _ in modules])
        self.digests = [digest for _, digest in modules]
        self.enrolled: dict[str, tuple[int, ...]] = {}
        self.shared: set[int] = set()
        self.first_names: dict[tuple[str, bytes], bytes] = {}
        self.revoked_bugs: dict[tuple[str, bytes], int] = {}

    def apply(self, index: int, kind: str, argument: Any) -> bool:
        if kind in ("add_build", "retire_builds", "bar"):
            return getattr(self, kind)(index, argument)
        if kind == "enrol":
            if argument[0] in self.enrolled:
                return False
            self.digests.append(argument[1])
            return super().apply(index, kind, argument[0])
        if kind == "retire":
            self.forget(index, argument)
        signature = argument if kind == "signature" else self.signatures.get(argument)
        if signature and build_of(signature) in self.shared:
            return self.order(index, signature) if kind == "signature" else self.decide(kind, argument, signature)
        return super().apply(index, kind, argument)

    def bug(self, signature: bytes) -> tuple[str, bytes]:
        service, name = self.names[build_of(signature)], name_of(signature)
        return service, self.first_names.get((service, name), name)

    def knows(self, service: str, name: bytes) -> bool:
        builds = {build for build in self.shared if self.names[build] == service} | {self.active[service]}
        has_entry = any(number(it) + name in self.signatures.values() for it in builds)
        return has_entry or (service, name) in self.first_names

    def share(self, index: int, service: str) -> None:
        if service not in self.enrolled:
            build = self.active[service]
            self.enrolled[service] = (build,)
            self.shared.add(build)
            self.revoked_bugs |= {self.bug(it): entry for it, entry in self.revoked.items() if build_of(it) == build}
        if service in self.staged:
            self.retired[self.staged.pop(service)] = index

    def forget(self, index: int, service: str) -> None:
        self.retired |= dict.fromkeys(self.enrolled.pop(service, ()), index)
        self.shared = {build for build in self.shared if self.names[build] != service}
        self.first_names = {key: name for key, name in self.first_names.items() if key[0] != service}
        self.revoked_bugs = {bug: entry for bug, entry in self.revoked_bugs.items() if bug[0] != service}

    def add_build(self, index: int, argument: tuple[str, bytes, tuple[tuple[bytes, bytes], ...], int]) -> bool:
        service, digest, moves, is_newest = argument
        if service not in self.active or len(moves) > 1900:
            return False
        builds = self.enrolled.get(service, (self.active[service],))
        same = [build for build in builds if self.digests[build] == digest]
        if len(builds) - len(same) >= 32:
            return False
        self.share(index, service)
        for old, new in [move for move in moves if self.knows(service, move[0]) and not self.knows(service, move[1])]:
            self.first_names.setdefault((service, new), self.first_names.get((service, old), old))
        build = same[0] if same else len(self.names)
        if not same:
            self.names.append(service)
            self.digests.append(digest)
            self.shared.add(build)
            self.activated[build] = index
        if is_newest or not same:
            others = tuple(it for it in builds if it != build)
            self.enrolled[service] = (*others, build) if is_newest else (*others[:-1], build, others[-1])
        self.active[service] = self.enrolled[service][-1]
        return True

    def retire_builds(self, index: int, builds: tuple[int, ...]) -> bool:
        service = next((name for name, its in self.enrolled.items() if builds and set(builds) < set(its)), None)
        if service:
            self.enrolled[service] = tuple(build for build in self.enrolled[service] if build not in builds)
            self.active[service] = self.enrolled[service][-1]
            self.retired |= dict.fromkeys(builds, index)
        return bool(service)

    def bar(self, index: int, signature: bytes) -> bool:
        build = build_of(signature)
        if build not in self.activated or build in self.retired or self.knows(self.names[build], name_of(signature)):
            return False
        self.share(index, self.names[build])
        bug = self.bug(signature)
        self.first_names[bug], self.revoked_bugs[bug], self.signatures[index] = bug[1], index, signature
        return True

    def order(self, index: int, signature: bytes) -> bool:
        if signature in self.enforced or signature in self.revoked:
            return False
        (self.revoked if self.bug(signature) in self.revoked_bugs else self.enforced)[signature] = index
        self.signatures[index] = signature
        return True

    def decide(self, kind: str, entry: int, signature: bytes) -> bool:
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
