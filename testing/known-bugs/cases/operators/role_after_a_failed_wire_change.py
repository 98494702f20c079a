"""After a failed change of the wire version, the Ansible role refuses every play that does not restart all agents.

Trigger: the package with another wire version cannot be installed. The operator goes back to a rolling play with the
running package. The agents are real. Stubs stand in for the package and for systemd.
Control: that play passed before. A rolling play with the other package is refused, and so is one without `serial`.
Before the fix: it is refused, since the package is said to speak another wire version.
"""

import json
import os
import shutil
import subprocess

from rig.fleet import FoundedFleet
from rig.program import ROOT, WORK
from rig.verdict import expect, fixed_bug

STUB = """
from ansible.plugins.action import ActionBase
class ActionModule(ActionBase):
    def run(self, tmp=None, task_vars=None):
        return {"failed": "deb" in self._task.args and task_vars["is_damaged"]}
"""


def copy_role(fleet):
    role = shutil.copytree(ROOT / "packaging/ansible/cordon", WORK / "roles/cordon")
    for file in role.glob("*/main.yml"):
        text = file.read_text().replace("$(dpkg-deb --field /var/cache/cordon.deb Provides)", "{{ wire }}")
        text = text.replace("$(dpkg", "$(: dpkg")
        for module in "copy", "apt", "file", "systemd":
            text = text.replace(f"ansible.builtin.{module}:", "stub:")
        for folder in "/var/lib/cordon", "/run/cordon":
            text = text.replace(folder, f"{fleet.folder}/{{{{ inventory_hostname }}}}")
        file.write_text(text)
    (role / "action_plugins").mkdir()
    (role / "action_plugins/stub.py").write_text(STUB)


def passes(serial, **settings):
    usual = {"cordon_package": "", "cordon_token": "", "cordon_address": "", "wire": "", "is_damaged": False}
    settings = usual | {"ansible_python_interpreter": "/usr/bin/python3"} | settings
    book = [{"hosts": "all", "gather_facts": False, "serial": serial, "vars": settings, "roles": ["cordon"]}]
    (WORK / "play.yml").write_text(json.dumps(book))
    environment = {**os.environ, "LC_ALL": "C.UTF-8", "ANSIBLE_HOME": str(WORK), "ANSIBLE_REMOTE_TMP": str(WORK)}
    words = ["ansible-playbook", "-c", "local", "-i", "h0,h1", "play.yml"]
    done = subprocess.run(words, env=environment, input="", capture_output=True, text=True)
    print(done.stdout, done.stderr)
    return done.returncode == 0


@fixed_bug("tools-323", needs=["ansible-core"])
def case():
    copy_role(FoundedFleet(hosts=7))
    assert passes(1)
    assert not passes(2, wire="next", cordon_change_wire=True, is_damaged=True)
    assert passes(2, cordon_change_wire=True), "a change that was installed can be finished on all hosts at once"
    assert not passes(2, wire="next", cordon_change_wire=True, is_damaged=True)
    assert not passes(1, wire="next")
    assert not passes(2)
    expect(passes(1), "a rolling play with the running package passes")
