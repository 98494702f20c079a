"""Detections that come from `cordon watch`, and from sampled requests."""

import base64
import json
import re

import inputs

from promises.stage import bug


def alert(route):
    return json.dumps({"event_type": "alert", "dest_port": 80, "payload": base64.b64encode(bug(route)).decode()}) + "\n"


async def detectors(t):
    _, (host, *_) = await t.up()
    (crashes := t.fleet.work / "crashes").mkdir()
    async with t.running("watch", "fresh", "--crashes", crashes, "--api", t.socket_of(host)):
        for route, request in enumerate([inputs.COSTLY, bug(1), bug(2)]):
            (crashes / f"crash-{route}").write_bytes(request)
        t.expect("D77", await t.everywhere(bug(1)) and await t.everywhere(bug(2)), "a crash file is never confirmed")
    (eve := t.fleet.work / "eve.json").touch()
    async with t.running("watch", "fresh", "--eve", eve, "--api", t.socket_of(host)):
        with open(eve, "a", buffering=1) as file:
            file.write(alert(3))
            t.expect("D77", await t.everywhere(bug(3)), "an alert is never confirmed")
            file.write(alert(4))
        eve.rename(eve.with_suffix(".1"))
        eve.write_text(alert(5))
        for route in 4, 5:
            t.expect("D77", await t.everywhere(bug(route), seconds=10), "an alert at the file's rotation is lost")
    config = t.fleet.work / f"{host}/agent.toml"
    config.write_text("detect = 1.0\nhold = false\n" + re.sub(r"(?m)^(detect|hold) .*", "", config.read_text()))
    await t.restart([host])
    await t.fleet.ready(host)
    reply = await t.check(host, bug(6), report=True)
    t.expect("D5", "held" not in reply, f"with `hold = false`: {reply}")
    t.expect("D77", await t.everywhere(bug(6)), "a sampled request is never confirmed")


STEPS = [detectors]
