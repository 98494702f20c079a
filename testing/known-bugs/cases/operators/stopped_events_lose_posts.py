"""`cordon events` ends without posting the events that wait for its webhook.

Trigger: the webhook answers 503 while a signature is confirmed. The follower gets SIGTERM, and the webhook recovers.
Control: an earlier confirmation is posted.
Without the fix: the second is printed, and never posted.
"""

from http.server import BaseHTTPRequestHandler, HTTPServer

from rig.fleet import FoundedFleet
from rig.program import PATIENCE, background, spawn, wait_for
from rig.services import bug
from rig.verdict import expect, fixed_bug


class Webhook(BaseHTTPRequestHandler):
    status, posted = 200, ""

    def do_POST(self):
        body, status = self.rfile.read(int(self.headers["Content-Length"])).decode(), Webhook.status
        Webhook.posted += body * (status == 200)
        self.send_response(status)
        self.end_headers()


@fixed_bug("tools-300")
def case():
    fleet, webhook = FoundedFleet(hosts=7), HTTPServer(("127.0.0.1", 0), Webhook)
    background(webhook.serve_forever)
    events = spawn("events", "--webhook", f"http://127.0.0.1:{webhook.server_port}/", "--config", fleet.config)
    wait_for(lambda: "following" in events.said())
    fleet.confirm(bug(1))
    wait_for(lambda: "signature confirmed" in Webhook.posted)
    Webhook.status = 503
    fleet.confirm(bug(2))
    wait_for(lambda: events.said().count("signature confirmed") == 2)
    events.terminate()
    Webhook.status = 200
    events.wait(PATIENCE)
    expect(Webhook.posted.count("signature confirmed") == 2, "both confirmations are posted")
