#!/usr/bin/env python3
"""K39, the rest. The app is killed, another program serves its port, and the user reloads the page. The browser must not
show that program's page as the app's. Control: the app has started again there. Needs browser.py and openbugs.py."""
import http.server
from browser import *


class Other(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_response(200)
        self.send_header("Content-Type", "text/html")
        self.end_headers()
        self.wfile.write(b"<p>Another program</p>")

    def log_message(self, *_):
        pass


with Rig() as rig, Browser(rig) as page:
    rig.admin.put("survey", survey())
    app = App(rig.admin, "--port", rig.port + 50)
    page.open(app)
    app.stop(signal.SIGKILL)
    if CONTROL:
        app.start("--offline")
    else:
        other = http.server.ThreadingHTTPServer(("127.0.0.1", rig.port + 50), Other)
        threading.Thread(target=other.serve_forever, daemon=True).start()
    page("POST", "/refresh")
    shown = page.text("body")
    verdict("Another program" not in shown, f"the reloaded page reads {shown[:40]!r}")
