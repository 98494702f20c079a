"""Running the Ansible role again goes past the agent that did not come back, and takes down the next.

Trigger: `cordon_metrics` lacks its IP address, so no restarted agent starts. The failed play is run again.
Control: the first run stops at the first member, and the committee still confirms. The agents are real. Stubs stand in
for the package and for systemd, whose module takes a unit that is waiting for its next restart to be started.
Before the fix: a second member is down, and the committee is paused.
"""

import json
import os
import shutil
import subprocess

from rig.fleet import FoundedFleet
from rig.program import ROOT, WORK, wait_for
from rig.verdict import eventually, expect, fixed_bug

STUB = """
import os, select, signal, subprocess
from ansible.plugins.action import ActionBase
class ActionModule(ActionBase):
    def run(self, tmp=None, task_vars=None):
        if self._task.args.get("state") != "restarted":
            return {}
        pid, config = task_vars["agents"][task_vars["inventory_hostname"]]
        agent = os.pidfd_open(pid)
        signal.pidfd_send_signal(agent, signal.SIGTERM)
        select.select([agent], [], [])
        done = subprocess.run([os.environ["CORDON"], "agent", "--config", config], capture_output=True, text=True)
        return {"failed": done.returncode != 0, "msg": done.stderr}
"""


def copy_role(fleet):
    role = shutil.copytree(ROOT / "packaging/ansible/cordon", WORK / "roles/cordon")
    for file in role.glob("*/main.yml"):
        text = file.read_text().replace("retries: 120", "retries: 1").replace("$(dpkg", "$(: dpkg")
        for module in "copy", "apt", "file", "systemd":
            text = text.replace(f"ansible.builtin.{module}:", "stub:")
        for folder in "/var/lib/cordon", "/run/cordon":
            text = text.replace(folder, f"{fleet.folder}/{{{{ inventory_hostname }}}}")
        file.write_text(text)
    (role / "action_plugins").mkdir()
    (role / "action_plugins/stub.py").write_text(STUB)


def play(hosts):
    settings = {"cordon_package": "", "cordon_token": "", "cordon_address": "", "cordon_metrics": ":9740"}
    settings["ansible_python_interpreter"] = "/usr/bin/python3"
    settings["agents"] = {host.name: (host.pid, str(host.config)) for host in hosts}
    book = [{"hosts": "all", "gather_facts": False, "serial": 1, "vars": settings, "roles": ["cordon"]}]
    (WORK / "play.yml").write_text(json.dumps(book))
    environment = {**os.environ, "LC_ALL": "C.UTF-8", "ANSIBLE_HOME": str(WORK), "ANSIBLE_REMOTE_TMP": str(WORK)}
    words = ["ansible-playbook", "-c", "local", "-i", ",".join(host.name for host in hosts), "play.yml"]
    done = subprocess.run(words, env=environment, input="", capture_output=True, text=True)
    print(done.stdout, done.stderr)
    assert done.returncode


@fixed_bug("tools-221", needs=["ansible-core"])
def case():
    fleet = FoundedFleet()
    members = fleet.split()[0]
    copy_role(fleet)
    play(members)
    assert [host.is_alive() for host in members] == [False, True, True, True]
    wait_for(lambda: not fleet.query("status")["paused"])
    play(members)
    expect(members[1].is_alive(), "the second run stops at the agent that is still down")
    expect(eventually(lambda: not fleet.query("status")["paused"]), "the committee keeps its quorum")
