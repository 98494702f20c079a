"""The Ansible role restarts too many agents.

Trigger: one agent of a batch of two fails to restart. Later, the `metrics` line that is to go has a comment after it.
Control: the first batch is restarted. Stubs stand in for the package and for systemd, and each host has its own files.
Before the fix: the play goes on to the next batch, and then restarts every agent at once.
"""

import json
import os
import shutil
import subprocess

from rig.program import ROOT, WORK
from rig.verdict import expect, fixed_bug

HOSTS = "a", "b", "c"
STUB = """
from ansible.plugins.action import ActionBase
class ActionModule(ActionBase):
    def run(self, tmp=None, task_vars=None):
        host, restarts = task_vars["inventory_hostname"], self._task.args.get("state") == "restarted"
        if restarts:
            open(host + ".restarted", "w").close()
        return {"failed": restarts and host == "a"}
"""


def copy_role():
    role = shutil.copytree(ROOT / "packaging/ansible/cordon", WORK / "roles/cordon")
    for file in role.glob("*/main.yml"):
        text = file.read_text()
        for module in "copy", "apt", "file", "systemd", "uri":
            text = text.replace(f"ansible.builtin.{module}:", "stub:")
        for folder in "/var/lib/cordon", "/run/cordon":
            text = text.replace(folder, f"{WORK}/{{{{ inventory_hostname }}}}")
        file.write_text(text.replace("ready | default(false)", "ready | default(true)").replace("$(dpkg", "$(: dpkg"))
    (role / "action_plugins").mkdir()
    (role / "action_plugins/stub.py").write_text(STUB)


def restarted(line, serial, **settings):
    for host in HOSTS:
        (WORK / host / "agent.toml").write_text(line)
        (WORK / f"{host}.restarted").unlink(missing_ok=True)
    settings |= {"cordon_package": "", "cordon_token": "", "cordon_address": "", "cordon_restarts_at_once": 2}
    settings["ansible_python_interpreter"] = "/usr/bin/python3"
    play = {"hosts": "all", "gather_facts": False, "serial": serial, "vars": settings, "roles": ["cordon"]}
    (WORK / "play.yml").write_text(json.dumps([play]))
    environment = {**os.environ, "LC_ALL": "C.UTF-8", "ANSIBLE_HOME": str(WORK), "ANSIBLE_REMOTE_TMP": str(WORK)}
    words = ["ansible-playbook", "-c", "local", "-i", ",".join(HOSTS), "play.yml"]
    print(subprocess.run(words, env=environment, input="", capture_output=True, text=True).stdout)
    return [host for host in HOSTS if (WORK / f"{host}.restarted").exists()]


@fixed_bug("clients-23", "clients-24", needs=["ansible-core"])
def case():
    copy_role()
    for host in HOSTS:
        (WORK / host).mkdir()
        os.mknod(WORK / host / "api.sock", 0o140600)
    hosts = restarted("", 2, cordon_metrics="127.0.0.1:9740")
    assert hosts[:2] == ["a", "b"]
    expect("c" not in hosts, "the play stops after a failed restart")
    expect(not restarted('metrics = "127.0.0.1:9740"  # for Prometheus\r\n', 0), "it never restarts more than it may")
