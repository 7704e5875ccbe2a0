"""Headless Chromium, which can reach only this machine, driven through chromedriver's WebDriver API."""
from openbugs import *

ELEMENT = "element-6066-11e4-a52e-4f735466cecf"
CONTROL_KEY = "\ue009"


class Refused(Exception):
    pass


class Browser:
    def __init__(self, rig):
        self.rig, self.session = rig, ""

    def __enter__(self):
        need(shutil.which("chromium") and shutil.which("chromedriver"), "chromium and chromedriver are not installed")
        self.port, self.folder = free_ports(), tempfile.mkdtemp(prefix="b")  # Short, since it holds a socket.
        self.driver = self.rig.spawn(["chromedriver", f"--port={self.port}"], env={"TMPDIR": self.folder}, start_new_session=True,
                                     stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        flags = ["--headless", "--disable-gpu", "--disable-quic", "--disable-dev-shm-usage", "--no-first-run", "--no-proxy-server",
                 "--disable-background-networking", "--disable-component-update", "--disable-sync", "--window-size=1180,1800",
                 "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"]
        if os.geteuid() == 0:
            flags.append("--no-sandbox")  # It does not start as root otherwise.
        try:
            self.retry(lambda: self("GET", "/status"))
            options = {"goog:chromeOptions": {"binary": shutil.which("chromium"), "args": flags}}
            self.session = "/session/" + self("POST", "/session", {"capabilities": {"alwaysMatch": options}})["sessionId"]
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        os.killpg(self.driver.pid, signal.SIGKILL)
        self.driver.wait()
        until(lambda: shutil.rmtree(self.folder, ignore_errors=True) or not os.path.exists(self.folder), 5)

    def __call__(self, method, path, body=None):
        link = http.client.HTTPConnection("127.0.0.1", self.port, timeout=120)
        try:
            link.request(method, self.session + path, json.dumps(body or {}) if method == "POST" else None)
            answer = link.getresponse()
            value = json.loads(answer.read())["value"]
        finally:
            link.close()
        if answer.status != 200:
            raise Refused(value["message"][:200])
        return value

    def retry(self, attempt):
        end = time.monotonic() + 60
        while True:
            try:
                return attempt()
            except (Refused, ConnectionError) as error:
                need(time.monotonic() < end, f"the browser: {error}")
                time.sleep(0.1)

    def script(self, code, *args):
        return self("POST", "/execute/sync", {"script": code, "args": list(args)})

    def cdp(self, command, **params):
        return self("POST", "/goog/cdp/execute", {"cmd": command, "params": params})

    def find(self, css, words=""):
        """The first element that is shown, and has these words or this label."""
        found = self.script("""return [...document.querySelectorAll(arguments[0])].find((e) => e.getClientRects().length > 0
            && (e.textContent.includes(arguments[1]) || e.ariaLabel === arguments[1])) ?? null""", css, words)
        if not found:
            raise Refused(f"nothing is shown for {css} {words!r}")
        return found

    def wait(self, css, words=""):
        return self.retry(lambda: self.find(css, words))

    def click(self, css, words=""):
        self.retry(lambda: self("POST", f"/element/{self.find(css, words)[ELEMENT]}/click"))

    def text(self, css):
        return self.script("return [...document.querySelectorAll(arguments[0])].map((e) => e.innerText).join(' | ')", css)

    def open(self, app):
        """Opens the app at the survey."""
        self("POST", "/url", {"url": app.page})
        self.click("button.row", "Annual survey")
        self.wait("[name='/notes']")

    def new_window(self):
        """Goes to a new window, and returns the one that it left."""
        left = self("GET", "/window")
        self.go_to(self("POST", "/window/new", {"type": "window"})["handle"])
        return left

    def go_to(self, window):
        self("POST", "/window", {"handle": window})

    def notes(self):
        return self.script("return document.querySelector(\"[name='/notes']\").value")

    def select_in_notes(self, start, end):
        self.click("[name='/notes']")
        self.script("document.activeElement.setSelectionRange(arguments[0], arguments[1])", start, end)

    def keys(self, text, holding=""):
        """Presses keys, wherever the focus is."""
        steps = [("keyDown", k) for k in holding] + [(way, k) for k in text for way in ("keyDown", "keyUp")] + [("keyUp", k) for k in holding]
        self("POST", "/actions", {"actions": [{"type": "key", "id": "keys", "actions": [{"type": w, "value": k} for w, k in steps]}]})

    def stored(self):
        """Waits until the device has all that was done in the page."""
        need(until(lambda: "tor" not in self.text(".state"), 60), "the page still says: " + self.text(".state"))
