"""Loads a server's recipe and inputs, and fetches its source from Debian."""
import importlib.util
import json
import subprocess
import sys
from pathlib import Path

HERE = Path(__file__).resolve().parent
SCRIPTS = HERE.parent / "scripts"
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
        return "{ " + ", ".join(f"{json.dumps(str(key))} = {toml(item)}" for key, item in value.items()) + " }"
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

    def generate(self, generator, rng):
        """Draws one input within the size limit, as the list of messages that its client sends."""
        while True:
            made = generator(rng, self.options.sites)
            messages = [made] if isinstance(made, bytes) else made
            if 0 < sum(map(len, messages)) <= self.recipe.SETTINGS["max_request_bytes"]:
                return messages
