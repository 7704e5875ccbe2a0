"""What the cleat scripts share. They run from a checkout's root."""
import sys
sys.dont_write_bytecode = True
sys.path[:0] = ["known-bugs/screen", "known-bugs"]
import rig as _rig, pages
from pages import *


class App(pages.App):
    count = 0

    def __init__(self, device):
        App.count += 1
        self.port = device.rig.port + 80 + App.count
        super().__init__(device)

    def start(self, *_):
        super().start("--offline", "--port", self.port)

    def stop(self):
        self.process.terminate()
        self.process.wait(60)
        (self.device.home / "app/socket").unlink(missing_ok=True)

    def edit(self, *patch, name="survey", **more):
        return self.call("POST", self.doc("/edits", name), {"patch": list(patch), **more})
