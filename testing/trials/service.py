"""One service of a set: its folder for Cordon, and its native builds with AddressSanitizer, which are the ground truth."""
import importlib
import re
import shutil
import subprocess
import tomllib
from pathlib import Path

HERE = Path(__file__).resolve().parent

# A native build is named after the one bug that it holds, or is one of these two.
ALL_BUGS = "all"
# Every bug, and also the service's `exact.patch`, which turns an overrun that AddressSanitizer misses into a null dereference.
EXACT = "exact"

DEFAULT_SETTINGS = 'name = "{name}"\nsources = ["harness.c"]\nmax_request_bytes = 65536\n'


class Oracle:
    """A running native build of a service. oracle.c is the other side."""

    def __init__(self, program):
        self.process = subprocess.Popen([program], stdin=subprocess.PIPE, stdout=subprocess.PIPE)

    def verdict(self, request):
        """`clean`, `died`, or AddressSanitizer's name for the first fault."""
        self.process.stdin.write(len(request).to_bytes(4, "little") + request)
        self.process.stdin.flush()
        if not (line := self.process.stdout.readline()):
            raise RuntimeError(f"{self.process.args[0]} has stopped")
        return line.decode().strip()

    def passes(self, request):
        return self.verdict(request) == "clean"

    def reports(self, request):
        return is_fault(self.verdict(request))


def is_fault(verdict):
    return verdict not in ("clean", "died")


class Service:
    def __init__(self, name, collection, work):
        self.name, self.collection, self.work = name, collection, work
        self.source = HERE / collection["folder"] / name
        self.download = work / "sources" / name
        self.folder = work / "services" / name

    @property
    def inputs(self):
        """The service's `inputs.py`. Its collection's folder must be on the import path."""
        return importlib.import_module(f"{self.name}.inputs")

    def settings_text(self):
        path = self.source / "service.toml"
        return path.read_text() if path.exists() else DEFAULT_SETTINGS.format(name=self.name)

    def settings(self):
        return tomllib.loads(self.settings_text())

    def patches(self, build):
        """The text of each patch that a build needs. In `bugs.patch`, the line `# NAME: ...` begins one bug's part."""
        path = self.source / "bugs.patch"
        if build == EXACT:
            return [path.read_text(), (self.source / "exact.patch").read_text()]
        if build == ALL_BUGS:
            return [path.read_text()] if path.exists() else []
        return [part for part in re.split(r"^# ", path.read_text(), flags=re.M) if part.startswith(f"{build}:")]

    def lay_out(self, folder, build):
        """Copies the harness and the library into `folder`, and plants the build's bugs."""
        shutil.rmtree(folder, ignore_errors=True)
        shutil.copytree(self.source, folder)
        (folder / "service.toml").write_text(self.settings_text())
        for header in self.collection.get("headers", []):
            shutil.copy(self.source.parent / header, folder)
        if self.download.exists():
            shutil.copytree(self.download / "lib", folder / "lib")
        for patch in self.patches(build):
            subprocess.run(["patch", "-sp1"], input=patch, text=True, cwd=folder / self.collection["patch_folder"], check=True)

    def write_folder(self, benign, more_settings):
        """Writes the folder that `cordon service build` reads."""
        self.lay_out(self.folder, ALL_BUGS)
        (self.folder / "service.toml").write_text(more_settings + self.settings_text())
        (self.folder / "benign").mkdir()
        for index, request in enumerate(benign):
            (self.folder / "benign" / str(index)).write_bytes(request)

    def native_folder(self, build):
        return self.work / "native" / self.name / build

    def build_oracle(self, build):
        folder, settings = self.native_folder(build), self.settings()
        self.lay_out(folder, build)
        flags = [*(f"-I{path}" for path in settings.get("include", [])), *(f"-D{name}" for name in settings.get("defines", [])),
                 *self.collection.get("oracle_flags", []), *getattr(self.inputs, "NATIVE_FLAGS", [])]
        subprocess.run(["clang-19", "-w", "-g", "-O0", "-fsanitize=address", *flags, *settings["sources"],
                        HERE / "oracle.c", "-lm", "-o", "oracle"], cwd=folder, check=True)

    def oracle(self, build=ALL_BUGS):
        return Oracle(self.native_folder(build) / "oracle")

    def has_exact_build(self):
        return (self.source / "exact.patch").exists()

    def true_overruns(self, requests):
        """The requests that overrun a buffer according to the exact build, although the ordinary build passes them."""
        if not self.has_exact_build():
            return []
        exact = self.oracle(EXACT)
        return [request for request in requests if exact.verdict(request) == "null-deref"]
