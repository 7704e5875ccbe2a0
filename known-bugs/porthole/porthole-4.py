"""An undo of one named change that is cut off inside a Content-Length with leading zeros must not undo another edit.

--control writes the length with no leading zeros, and cuts it at the same place.
"""
import sys; sys.dont_write_bytecode = True
from pathlib import Path
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "screen"))
from pages import *

with Ship() as rig:
    app = App(rig.admin)
    app.put(survey(notes="Fit to sail."))
    app.set("/notes", "Detain the ship.")
    with socket.create_connection(("127.0.0.1", app.url.port), 60) as link:
        link.sendall((f"POST /v1/{app.doc('/undo')} HTTP/1.1\r\nHost: {app.url.netloc}\r\nAuthorization: {app.token}\r\n"
                      f"Content-Length: {('80' if CONTROL else '0080')[:1]}").encode())
        link.shutdown(socket.SHUT_WR)
        answer = link.recv(12)
    verdict(app.value()["notes"] == "Detain the ship.", f"it answered {answer}, and the notes are {app.value()['notes']!r}")
