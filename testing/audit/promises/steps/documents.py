"""Rows about the source tree and its documents. These steps run the project's own tests, and ignore `--cordon`."""

import asyncio
import subprocess

from plan import SERVICES

# Building may need the network, so only the tests themselves get a namespace of their own.
ISOLATED = "unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "sh"
TRANSCRIPTS = "cargo test --locked -p cordon --test transcripts".split()


async def passes(t, rows, *line):
    done = await asyncio.to_thread(subprocess.run, line, cwd=SERVICES.parent, capture_output=True, text=True)
    t.expect(rows, done.returncode == 0, (done.stdout + done.stderr)[-1000:])
    return done.stdout


async def no_liars_in_production(t):
    crates = await passes(t, "complete", *"cargo tree --locked -p cordon --no-default-features -e normal".split())
    # The fixtures only hold sample services, such as the one that `cordon drill` uses.
    rigs = [line for line in crates.splitlines() if "/testing/" in line and "cordon-fixtures " not in line]
    t.expect("D48", "cordon-agent" in crates and not rigs, f"a build for production has {rigs}")


async def guides(t):
    await passes(t, "complete", *TRANSCRIPTS, "--no-run")
    others = (("D82", test) for test in ("the_quick_start", "the_guide_to_servers", "the_page_on_backup_and_recovery"))
    for rows, test in ("D69 D82", "the_operating_guide"), *others:
        said = await passes(t, rows, *ISOLATED, *TRANSCRIPTS, test)
        t.expect("complete", "running 1 test" in said, f"there is no test {test}")


STEPS = [no_liars_in_production, guides]
