"""Turns a Debian source package into a service's folder, and into a native server with AddressSanitizer."""
import hashlib
import importlib.util
import json
import random
import shutil
import subprocess
import sys
from pathlib import Path

import native

HERE = Path(__file__).resolve().parent
SCRIPTS = HERE.parent / "scripts"
TOOLS = ["bear", "build-essential", "clang-19", "libclang-rt-19-dev", "lld-19", "llvm-19"]
BENIGN_REQUESTS = 200

FETCH = r"""
"$SCRIPTS/debian-source" "$PACKAGE"
dpkg-source --no-check -x "$PACKAGE"_*.dsc "$PACKAGE.new"
mv "$PACKAGE.new" "$PACKAGE"
"""


def load(path):
    spec = importlib.util.spec_from_file_location(path.stem, path)
    module = importlib.util.module_from_spec(spec)
    spec.loader.exec_module(module)
    return module


def toml(value):
    if isinstance(value, dict):
        return "{ " + ", ".join(f"{json.dumps(key)} = {toml(item)}" for key, item in value.items()) + " }"
    if isinstance(value, list):
        return "[\n" + "".join(f"    {toml(item)},\n" for item in value) + "]"
    return json.dumps(value)


class Example:
    """One server with one author's bugs and inputs, and its folders under the work folder."""

    def __init__(self, options):
        self.options, self.name, self.folder = options, options.server, HERE / options.server
        self.author = (options.author or self.folder).resolve()
        self.recipe, self.inputs = load(self.folder / "recipe.py"), load(self.author / "inputs.py")
        self.sources = options.work.resolve() / "sources"
        self.work = options.work.resolve() / self.name
        self.service, self.sanitized = self.work / "service", self.work / "sanitized"

    def prepare(self):
        subprocess.run([SCRIPTS / "need", *TOOLS], check=True)
        self.fetch(self.recipe.PACKAGES)
        self.compile(self.service, "-O2")
        self.compile(self.sanitized, f"-O1 -g -fsanitize=address {self.recipe.SANITIZER_FLAGS}")
        self.write_service()
        self.write_benign()

    def fetch(self, packages):
        self.work.mkdir(parents=True, exist_ok=True)
        self.sources.mkdir(exist_ok=True)
        for package in packages:
            if not (self.sources / package).exists():
                self.shell(f"fetching {package}", f"SCRIPTS='{SCRIPTS}' PACKAGE={package}\n{FETCH}", self.sources)

    def shell(self, doing, script, folder):
        print(doing, file=sys.stderr)
        with open(self.work / "log", "w") as log:
            if subprocess.run(["bash", "-ec", script], cwd=folder, stdout=log, stderr=log).returncode:
                sys.exit(f"{doing} failed: see {log.name}")

    def compile(self, tree, flags):
        """Runs the server's own build, which leaves a compile_commands.json. It is skipped if nothing has changed."""
        patch = self.author / "bugs.patch"
        script = (f"export CC=clang-19 FLAGS='{flags}' JOBS={self.options.jobs} ASAN_OPTIONS=detect_leaks=0\n"
                  f"cd {self.name}\npatch -p1 < '{patch}'\n{self.recipe.BUILD}")
        stamp, digest = tree / "compiled", hashlib.sha256(f"{flags}{self.recipe.BUILD}{patch.read_text()}".encode())
        if stamp.exists() and stamp.read_text() == digest.hexdigest():
            return
        shutil.rmtree(tree, ignore_errors=True)
        for package in self.recipe.PACKAGES:
            shutil.copytree(self.sources / package, tree / package, symlinks=True)
        self.shell(f"compiling {self.name} natively, with {flags}", script, tree)
        stamp.write_text(digest.hexdigest())

    def write_service(self):
        shutil.copy(self.folder / "harness.c", self.service)
        database = f"{self.name}/compile_commands.json"
        entries = json.loads((self.service / database).read_text())
        compiled = {Path(entry["directory"], entry["file"]).resolve() for entry in entries}
        sources = sorted(str(path.relative_to(self.service)) for path in compiled)
        root = self.service / "root"
        shutil.rmtree(root, ignore_errors=True)
        root.mkdir()
        self.recipe.configure(self, root, self.recipe.PORT)
        files = sorted(str(path.relative_to(root)) for path in root.rglob("*") if path.is_file())
        settings = {
            "name": self.name,
            "compile_commands": database,
            "request": self.recipe.REQUEST,
            **self.recipe.SETTINGS,
            "files": {f"/srv/{file}": f"root/{file}" for file in files},
            "sources": ["harness.c", *filter(self.recipe.is_needed, sources)],
        }
        lines = (f"{key} = {toml(value)}\n" for key, value in settings.items())
        (self.service / "service.toml").write_text("".join(lines))

    def write_benign(self):
        folder, rng = self.service / "benign", random.Random("benign")
        shutil.rmtree(folder, ignore_errors=True)
        folder.mkdir()
        with native.Server(self, "benign") as server:
            for index in range(BENIGN_REQUESTS):
                messages = self.generate(self.inputs.legitimate, rng)
                if not server.exchange(messages).faulted:
                    (folder / f"{index:03}").write_bytes(b"".join(messages))

    def generate(self, generator, rng):
        """Draws one input within the size limit, as the list of messages that its client sends."""
        while True:
            made = generator(rng, self.options.sites)
            messages = [made] if isinstance(made, bytes) else made
            if 0 < sum(map(len, messages)) <= self.recipe.SETTINGS["max_request_bytes"]:
                return messages
