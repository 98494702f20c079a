"""Fetches the parsers, plants the bugs, and builds the native oracles."""
import random
import re
import shutil
import subprocess

import corpus

FETCH = r"""
mkdir -p apt/lists/partial apt/parts
sed 's/^Types: deb$/Types: deb-src/' /etc/apt/sources.list.d/debian.sources > apt/parts/debian.sources
apt=(apt-get -o Dir::Etc::SourceList=/dev/null -o "Dir::Etc::SourceParts=$PWD/apt/parts"
     -o "Dir::State::Lists=$PWD/apt/lists" -o "Dir::Cache=$PWD/apt")
"${apt[@]}" update
"${apt[@]}" source --download-only json-c mxml
python3 -m pip download --no-deps --no-binary httptools httptools==0.6.4
mkdir -p gateway events feeds
tar xf httptools-0.6.4.tar.gz -C gateway --strip-components=3 httptools-0.6.4/vendor/llhttp
tar xf json-c_0.16.orig.tar.gz -C events --strip-components=1
tar xf mxml_3.3.1.orig.tar.xz -C feeds --strip-components=1
cmake -S events -B events/configured -DCMAKE_C_COMPILER=clang-19
(cd feeds && CC=clang-19 ./configure)
touch done
"""


def fetch(work):
    sources = work / "sources"
    if not (sources / "done").exists():
        sources.mkdir(parents=True, exist_ok=True)
        subprocess.run(["bash", "-ec", FETCH], cwd=sources, check=True, stdout=subprocess.DEVNULL)


def plant(work, service, bug, to):
    shutil.rmtree(to, ignore_errors=True)
    shutil.copytree(corpus.HERE / service, to)
    shutil.copytree(work / "sources" / service, to / "lib")
    for section in re.split(r"^# ", (to / "bugs.patch").read_text(), flags=re.M)[1:]:
        if bug in ("all", section.split(":")[0]):
            subprocess.run(["patch", "-sp1"], input=section, text=True, cwd=to, check=True)


def build_oracle(work, service, bug):
    folder, settings = work / "native" / service / bug, corpus.settings(service)
    plant(work, service, bug, folder)
    flags = [f"-I{i}" for i in settings["include"]] + [f"-D{d}" for d in settings.get("defines", [])]
    subprocess.run(["clang-19", "-w", "-g", "-O0", "-fsanitize=address", *flags, *settings["sources"],
                    corpus.HERE / "oracle.c", "-lm", "-o", "oracle"], cwd=folder, check=True)


def write_service(work, service):
    folder = work / "services" / service
    plant(work, service, "all", folder)
    (folder / "benign").mkdir()
    rows = corpus.legitimate(work, service, random.Random("benign"), 100)
    for i, data in enumerate([data for style, data in rows if style == "ordinary"]):
        (folder / "benign" / str(i)).write_bytes(data)
