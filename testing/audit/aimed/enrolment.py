"""What the parts about joins and operators have in common."""

import json
import socket

from blocks import udp_address
from steps import AIM, Stuck


async def token(t, uses=1, *options, operator=0):
    return (await t.must("token", "create", "--datacenter", "dc0", "--uses", uses, *options, operator=operator)).strip()


async def join(t, token, name=None, port=None, folder=None, timeout="60s", options=(), amid_power_cut=False):
    """Runs `cordon join`. Returns the host's id and its folder, or None and what the command said."""
    own = t.new_port()
    folder, address = folder or t.work / f"joiner-{own}", f"127.0.0.1:{port or own}"
    words = "--dir", folder, "--name", name or f"joiner-{own}", "--address", address, "--timeout", timeout, *options
    code, said = await t.cordon("join", token, *words)
    if code:
        return None, said
    host = int(said.split("with id ")[1].split()[0].rstrip(".,"))
    await t.follow()
    if amid_power_cut and host >= len(t.chain.registry.names):
        # The command can return just before a power cut, when there is no host to read the log from.
        await t.all_current()
        await t.comes(lambda: t.fleet.newest()["height"] > len(t.chain.entries), AIM)
        await t.follow()
    record, names = t.chain.registry.hosts.get(host), t.chain.registry.names
    true = record and "%s:%d" % udp_address(record.address) == address and names[host] == (name or f"joiner-{own}")
    t.expect("joined_is_enrolled", true, f"the log does not bear out {said!r}")
    return host, folder


async def start(t, host, folder):
    """Makes a host that has joined one of the fleet's own."""
    (t.work / str(host)).symlink_to(folder)
    with open(folder / "agent.toml", "a") as settings:
        settings.write(f'code_cache = "{t.work}/code"\n')
    t.fleet.hosts.append(host)
    await t.fleet.start([host])
    t.watchers[host] = t.fleet.spawn(t.fleet.watch(host))


async def add_host(t, token):
    host, folder = await join(t, token)
    if host is None:
        raise Stuck(f"a host joins: {folder}")
    await start(t, host, folder)
    return host


async def switch_off(t, host):
    t.watchers.pop(host).cancel()
    t.fleet.hosts.remove(host)
    t.fleet.status.pop(host, None)
    await t.fleet.kill([host])


async def lists_agree(t):
    """The operator's lists of hosts and tokens are those that the audit derives from the log."""
    await t.follow()
    listed, tokens = await t.listed_hosts(), json.loads(await t.must("token", "list", "--json", operator=1))
    registry = t.chain.registry
    derived = {n: (registry.names[n], "%s:%d" % udp_address(h.address)) for n, h in registry.hosts.items()}
    shown = {host["id"]: (host["name"], host["address"]) for host in listed}
    t.expect("lists_follow_the_log", shown == derived, f"they differ in {set(shown.items()) ^ set(derived.items())}")
    t.expect("lists_follow_the_log", len(tokens) == len(registry.tokens), f"{len(tokens)} tokens are listed")


def udp(port=0):
    made = socket.socket(type=socket.SOCK_DGRAM)
    made.bind(("127.0.0.1", port))
    made.setblocking(False)
    return made
