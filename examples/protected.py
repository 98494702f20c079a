"""Builds a server with `cordon cc`, and makes a service's folder of it."""
import argparse
import hashlib
import json
import random
import shlex
import shutil
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path

import identity
import prepare

Generator = Callable[[random.Random, int], bytes | list[bytes]]


class Protected(prepare.Example):
    """One server with the bugs of all its authors, unless the options name another.

    `service` holds only what is enrolled, and `sanitized` the same program with AddressSanitizer.
    """

    def __init__(self, options: argparse.Namespace) -> None:
        super().__init__(options)
        authors = [self.folder / author for author in getattr(self.recipe, "AUTHORS", [".", "independent"])]
        self.authors = [self.author] if options.author else list(filter(Path.exists, authors))
        self.cordon = Path(shutil.which(options.cordon) or options.cordon).resolve()
        self.package = self.recipe.PACKAGES[0]
        self.service, self.sanitized = self.work / "protected", self.work / "protected-sanitized"
        # A recipe that installs its server has the programs' paths as they are in the folder `installed`.
        self.is_installed = hasattr(self.recipe, "INSTALLED")
        self.program_path = Path(self.recipe.INSTALLED if self.is_installed else Path(self.recipe.PROGRAM).name)
        self.program = self.service / self.program_path
        inputs = [prepare.load(author / "inputs.py") for author in self.authors]
        self.all_bugs: dict[str, Generator] = {name: bug for one in inputs for name, bug in one.BUGS.items()}
        if unknown := set(options.bug) - set(self.all_bugs):
            sys.exit(f"{self.name} has no bug named {min(unknown)}. It has {', '.join(self.all_bugs)}")
        self.bugs = {name: self.all_bugs[name] for name in options.bug or self.all_bugs}

    def arguments(self, port: int, root: Path) -> list[str]:
        return [argument.replace("PORT", str(port)).replace("ROOT", str(root)) for argument in self.recipe.ARGUMENTS]

    def prepare(self) -> None:
        tools = ["build-essential", "clang-19", "libclang-rt-19-dev", "llvm-19-dev", *self.recipe.PROTECTED_TOOLS]
        subprocess.run([prepare.SCRIPTS / "need", *tools], check=True)
        self.fetch([self.package])
        for folder in self.service, self.sanitized:
            shutil.rmtree(folder, ignore_errors=True)
        self.service.mkdir()
        self.write_settings({})
        bugs = [author / "bugs.patch" for author in self.authors]
        hook = [] if self.options.no_hook else list(self.folder.glob("hook.patch"))
        variables = {"CC": f"{self.cordon} cc", "CXX": f"{self.cordon} c++",
                     "CORDON_SERVICE": str(self.service / "service.toml")}
        self.build(self.service, variables, bugs + hook, [self.cordon])
        if self.options.action in ("trial", "lab"):
            # The C library's own checks would end the server first, with no report.
            flags = f"-fsanitize=address -Wp,-U_FORTIFY_SOURCE {getattr(self.recipe, 'SANITIZER_FLAGS', '')}"
            variables = {"CC": f"clang-19 {flags}", "CXX": f"clang++-19 {flags}", "ASAN_OPTIONS": "detect_leaks=0"}
            self.build(self.sanitized, variables, bugs, [])
        self.write_service()
        self.write_benign()

    def write_service(self) -> None:
        """A recipe's `rehearse` replaces what must not leave a live server, and returns the settings for that."""
        products = set(self.service.rglob("*"))
        self.recipe.configure(self, self.service, self.recipe.PORT)
        own = self.recipe.rehearse(self) if hasattr(self.recipe, "rehearse") else {}
        made = (path for path in self.service.rglob("*") if path.is_file() and path not in products)
        files = sorted(str(path.relative_to(self.service)) for path in made)
        keys = [file for file in files if file == identity.FILE] + own.pop("throwaway_keys", [])
        listed = {file: file for file in files} | own.pop("files", {})
        self.write_settings({"throwaway_keys": keys, "files": listed, **own})

    def write_settings(self, more: dict[str, object]) -> None:
        command = [f"./{self.program_path}", *self.arguments(self.recipe.PORT, self.service)]
        settings = {"name": self.name, "command": command, **self.recipe.SETTINGS, **more}
        lines = (f"{key} = {prepare.toml(value)}\n" for key, value in settings.items())
        (self.service / "service.toml").write_text("".join(lines))

    def build(self, into: Path, variables: dict[str, str], patches: list[Path], tools: list[Path]) -> None:
        """Compiles beside `into`, unless nothing has changed, and copies the program and its libraries there."""
        lines = [f"export {name}={shlex.quote(value)}" for name, value in variables.items()]
        lines += [f"patch -p1 < {shlex.quote(str(patch))}" for patch in patches]
        script, tree = "\n".join([*lines, self.recipe.PROTECTED_BUILD]), into.with_name(f"{into.name}-sources")
        digest = hashlib.sha256(b"".join([script.encode(), *map(Path.read_bytes, patches + tools)])).hexdigest()
        if not (stamp := tree / f"compiled-{digest}").exists():
            shutil.rmtree(tree, ignore_errors=True)
            shutil.copytree(self.sources / self.package, tree, symlinks=True)
            self.shell(f"compiling {self.name} with {variables['CC']}", f"JOBS={self.options.jobs}\n{script}", tree)
            stamp.touch()
        into.mkdir(exist_ok=True)
        if self.is_installed:
            shutil.copytree(tree / "installed", into, symlinks=True, dirs_exist_ok=True)
            return
        for product in self.recipe.PROGRAM, *getattr(self.recipe, "LIBRARIES", []):
            shutil.copy(tree / product, into)

    def write_benign(self) -> None:
        """One author's legitimate input may trip the other's bug, which must not become a tolerated fault."""
        folder, rng = self.work / "candidates", random.Random("benign")
        shutil.rmtree(folder, ignore_errors=True)
        folder.mkdir()
        sample = getattr(self.recipe, "benign_sample", b"".join)
        for index in range(getattr(self.recipe, "BENIGN_REQUESTS", prepare.BENIGN_REQUESTS)):
            (folder / f"{index:03}").write_bytes(sample(self.generate(self.inputs.legitimate, rng)))
        # Its warning of an empty benign/ goes to the log, since that is about to be filled.
        build = shlex.join([str(self.cordon), "service", "build", str(self.service)])
        self.shell("choosing benign requests", build, folder)
        replay: list[str | Path] = [self.cordon, "service", "replay", self.service, *sorted(folder.iterdir())]
        for line in subprocess.run(replay, check=True, stdout=subprocess.PIPE).stdout.splitlines():
            # A request that needs another program or a customer's file has no verdict, and may still teach something.
            if (result := json.loads(line)).get("faults") or (result["verdict"] != "clean" and not self.is_installed):
                Path(result["file"]).unlink()
        folder.rename(self.service / "benign")
