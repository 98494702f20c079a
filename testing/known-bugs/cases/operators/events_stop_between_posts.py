"""`cordon events` ends without trying its webhook once more, if that has been down for half a minute.

Trigger: the webhook answers 503 until the pause between tries is 32 s. It recovers, and the follower gets SIGTERM.
Control: the follower has tried to post the confirmation.
Without the fix: it sleeps through its last 25 s, and the confirmation is never posted.
"""

from http.server import BaseHTTPRequestHandler, HTTPServer

from rig.fleet import FoundedFleet
from rig.program import PATIENCE, background, spawn, wait_for
from rig.services import bug
from rig.verdict import expect, fixed_bug


class Webhook(BaseHTTPRequestHandler):
    status, posted = 503, ""

    def do_POST(self):
        body, status = self.rfile.read(int(self.headers["Content-Length"])).decode(), Webhook.status
        Webhook.posted += body * (status == 200)
        self.send_response(status)
        self.end_headers()


@fixed_bug("tools-324")
def case():
    fleet, webhook = FoundedFleet(hosts=7), HTTPServer(("127.0.0.1", 0), Webhook)
    background(webhook.serve_forever)
    events = spawn("events", "--webhook", f"http://127.0.0.1:{webhook.server_port}/", "--config", fleet.config)
    wait_for(lambda: "following" in events.said())
    fleet.confirm(bug(1))
    wait_for(lambda: "signature confirmed" in events.said() and "trying again in 32 s" in events.said())
    Webhook.status = 200
    events.terminate()
    events.wait(PATIENCE)
    expect("signature confirmed" in Webhook.posted, "the confirmation is posted")
