"""The trials of the real servers. They fetch the servers' sources from Debian."""

from promises.steps.documents import ISOLATED, passes


async def trials(t):
    for server in "nginx", "redis", "openssl":
        options = [f"--cordon={t.fleet.cordon}"]
        await passes(t, "complete", "examples/run", "build", server, t.fleet.work, *options)
        await passes(t, "D83", *ISOLATED, "examples/run", "trial", server, t.fleet.work, *options)


STEPS = [trials]
