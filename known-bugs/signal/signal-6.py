"""A request that is cut off before the end of its headers is carried out, as if its body were empty.

Control: the caller dies just after the headers instead.
"""
from signallib import *

with Rig() as rig:
    app = App(rig.admin)

    def cut(method, path):
        with socket.socket(socket.AF_UNIX) as link:
            link.connect(str(rig.admin.home / "app/socket"))
            link.sendall((f"{method} /v1/{path} HTTP/1.1\r\nHost: 127.0.0.1:{app.port}\r\nAuthorization: {app.token}\r\n"
                          + ("Content-Length: 90\r\n\r\n" if CONTROL else "")).encode())
        time.sleep(2)

    photo = app.doc("tank") + "/attachments/photo.jpg"
    app.put("tank", {"mm": 10})
    app("PUT", photo, b"a photo")
    app.put("hull", {"mm": 10})
    app.put("hull", {"mm": 4})
    cut("PUT", photo)
    cut("POST", app.doc("hull") + "/undo")  # Its body would have named other changes.
    got = app("GET", photo), app.get("hull")["value"]
    verdict(got == (b"a photo", {"mm": 4}), f"after two requests that were never finished, the photo and the report are {got}")
