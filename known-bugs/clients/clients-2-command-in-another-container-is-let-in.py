"""An application copies its open device's folder, as a backup. A command in another container must still be refused, and no confirmed edit lost.
The control has another program make the copy.
"""
from kit import *

with Rig() as rig:
    t1 = rig.device("t1")
    app = rig.spawn(["java", "-cp", JAR, HERE / "Apps.java", "back-up-itself", t1.home, rig.dir / "backup", *["--control"] * CONTROL], stdin=subprocess.PIPE)
    need(app.stdout.readline().strip() == "backed up", "the application failed")
    second = run("--pid", "--fork", "--mount-proc", CLI, "--home", t1.home, "doc", "put", rig.space, "command", cli=shutil.which("unshare"), stdin='{"by": "the command"}', allow=ANY)
    need("unshare" not in second.stderr, "no namespaces")
    out, err = app.communicate("\n")
    confirmed = ["before"] + ["command"] * (second.returncode == 0) + ["after"] * ("edited" in out)
    lost = [doc for doc in confirmed if not t1.shows(doc)]
    verdict(second.returncode != 0 and not lost, f"the second process: {said(second)}; confirmed {confirmed}, lost {lost}; then sync: {said(t1.try_sync())}")
