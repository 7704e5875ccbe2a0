#!/usr/bin/env python3
"""K39. The app is killed, and another program listens on its port. A script that calls the API as docs/local-api.md shows
must not hand that program the report. Control: the app has started again, on another port.
Needs curl, and openbugs.py."""
from openbugs import *

recipe = [line for line in (ROOT / "docs/local-api.md").read_text().splitlines() if line.startswith("api() {")]
need(recipe and shutil.which("curl"), "there is no curl, or no api() in docs/local-api.md")
heard = bytearray()


def listen(server):
    link, _ = server.accept()
    with link:
        link.settimeout(5)
        try:
            while b"}" not in heard and (data := link.recv(65536)):
                heard.extend(data)
        except OSError:
            pass


with Rig() as rig:
    def put(notes):
        return subprocess.run(["bash", "-c", recipe[0] + '\napi PUT spaces/aurora/documents/survey -d "$1"', "-", json.dumps({"notes": notes})],
                              cwd=rig.dir, env={**os.environ, "no_proxy": "*"}, capture_output=True, text=True, timeout=60)

    (rig.dir / "t1").symlink_to(rig.admin.home)
    app = App(rig.admin, "--port", rig.port + 50)
    need(put("Bow sound.").returncode == 0 and app.notes() == "Bow sound.", "the manual's call does not work")
    app.stop(signal.SIGKILL)
    with socket.create_server(("127.0.0.1", rig.port + 50)) as server:
        if CONTROL:
            app.start("--offline")
        threading.Thread(target=listen, args=(server,), daemon=True).start()
        put("Stern CRACKED.")
    verdict(b"CRACKED" not in heard, f"the other program got {len(heard)} bytes, ending in {bytes(heard[-30:])}")
