"""An increment by 0 must leave a signed 12.50 as it is, or be undone. --control increments by 1."""
import sys; sys.dont_write_bytecode = True
from cleatlib import *

home = Path(SCRATCH.name) / "tablet"
do = lambda *args, **more: run("--home", home, *args, **more)
review = lambda: json.loads(do("doc", "review", "s", "d", "--json").stdout)
do("org", "create", "Tidewater")
do("space", "create", "s")
do("doc", "put", "s", "d", stdin='{"n":12.50}')
do("doc", "sign", "s", "d", review()["version"])
do("doc", "edit", "s", "d", stdin=json.dumps([{"op": "increment", "path": "/n", "by": int(CONTROL)}]) + "\n")
undo = do("doc", "undo", "s", "d", allow=ANY)
now = " ".join(do("doc", "review", "s", "d").stdout.split())
verdict("12.50" in do("doc", "get", "s", "d").stdout, f"{now}; the undo: exit {undo.returncode} {undo.stderr.strip()}")
