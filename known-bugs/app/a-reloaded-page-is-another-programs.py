"""K39. The app is killed, another program serves its port, and the user reloads the page. The browser must not show that
program's page as the app's.

Control: the app has started again there.
"""
import http.server

from rig import CONTROL, Rig, verdict
from rig.api import App
from rig.browser import SURVEY, Browser
from rig.links import in_background


class Other(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_response(200)
        self.send_header("Content-Type", "text/html")
        self.end_headers()
        self.wfile.write(b"<p>Another program</p>")

    def log_message(self, *_):
        pass


with Rig() as rig:
    rig.admin.put("survey", SURVEY)
    app, browser = App(rig.admin), Browser(rig)
    browser.open_survey(app)
    app.kill()
    if CONTROL:
        app.start()
    else:
        in_background(http.server.ThreadingHTTPServer(("127.0.0.1", app.port), Other).serve_forever)
    browser("POST", "/refresh")
    shown = browser.text("body")
    verdict("Another program" not in shown, f"the reloaded page reads {shown[:40]!r}")
