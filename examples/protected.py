"""Builds a server with `cordon cc`, and makes a service's folder of it."""
import argparse
import json
import random
import shlex
import shutil
import subprocess
from collections.abc import Callable
from pathlib import Path

import prepare

Generator = Callable[[random.Random, int], bytes | list[bytes]]


class Protected(prepare.Example):
    """One server with the bugs of both its authors, unless the options name another.

    `service` holds only what is enrolled. The sources are compiled beside it, in `tree`.
    """

    def __init__(self, options: argparse.Namespace) -> None:
        super().__init__(options)
        self.authors = [self.author] if options.author else [self.folder, self.folder / "independent"]
        self.service, self.tree = self.work / "protected", self.work / "protected-sources"
        self.program = self.service / Path(self.recipe.PROGRAM).name
        inputs = [prepare.load(author / "inputs.py") for author in self.authors]
        self.bugs: dict[str, Generator] = {name: bug for one in inputs for name, bug in one.BUGS.items()}

    def prepare(self) -> None:
        tools = ["build-essential", "clang-19", *self.recipe.PROTECTED_TOOLS]
        subprocess.run([prepare.SCRIPTS / "need", *tools], check=True)
        self.fetch([self.name])
        for folder in self.service, self.tree:
            shutil.rmtree(folder, ignore_errors=True)
        self.service.mkdir()
        self.write_service()
        self.build()
        self.write_benign()

    def write_service(self) -> None:
        self.recipe.configure(self, self.service, self.recipe.PORT)
        files = sorted(str(path.relative_to(self.service)) for path in self.service.rglob("*") if path.is_file())
        settings = {
            "name": self.name,
            "command": [f"./{self.program.name}", *self.recipe.ARGUMENTS],
            **{key: value for key, value in self.recipe.SETTINGS.items() if key in ("max_request_bytes", "allocators")},
            "files": {file: file for file in files},
        }
        lines = (f"{key} = {prepare.toml(value)}\n" for key, value in settings.items())
        (self.service / "service.toml").write_text("".join(lines))

    def build(self) -> None:
        shutil.copytree(self.sources / self.name, self.tree, symlinks=True)
        patches = [author / "bugs.patch" for author in self.authors]
        if not self.options.no_hook:
            patches += self.folder.glob("hook.patch")
        cordon = Path(shutil.which(self.options.cordon) or self.options.cordon).resolve()
        variables = {"CC": f"{cordon} cc", "CORDON_SERVICE": self.service / "service.toml", "JOBS": self.options.jobs}
        script = [f"export {name}={shlex.quote(str(value))}" for name, value in variables.items()]
        script += [f"patch -p1 < {shlex.quote(str(patch))}" for patch in patches]
        script.append(self.recipe.PROTECTED_BUILD)
        self.shell(f"compiling {self.name} with cordon cc", "\n".join(script), self.tree)
        shutil.copy(self.tree / self.recipe.PROGRAM, self.program)

    def write_benign(self) -> None:
        """One author's legitimate input may trip the other's bug, which must not become a tolerated fault."""
        folder, rng = self.work / "candidates", random.Random("benign")
        shutil.rmtree(folder, ignore_errors=True)
        folder.mkdir()
        for index in range(prepare.BENIGN_REQUESTS):
            (folder / f"{index:03}").write_bytes(b"".join(self.generate(self.inputs.legitimate, rng)))
        subprocess.run([self.options.cordon, "service", "build", self.service], check=True, stdout=subprocess.DEVNULL)
        replay = [self.options.cordon, "service", "replay", self.service, *sorted(folder.iterdir())]
        for line in subprocess.run(replay, check=True, stdout=subprocess.PIPE).stdout.splitlines():
            if (result := json.loads(line))["verdict"] != "clean":
                Path(result["file"]).unlink()
        folder.rename(self.service / "benign")
