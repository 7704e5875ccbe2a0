"""CLI-3, DOC-22: a name that `import` takes and `doc list` prints can be given to `doc get`. This one holds U+FFFD.
The command runs without /proc/self/cmdline, as on macOS."""
from desk import *

found()
done = office("import", "s", lines("in.jsonl", {"Troms\u00f8" if CONTROL else "Troms\ufffd": {"a": 1}}), allow=ANY)
if done.returncode == 1:
    verdict(True, "the name is refused: " + done.stderr.strip())
hide = 'mount --bind /dev/null /proc/$$/cmdline || exit 99; exec "$@"'
name = office("doc", "list", "s").stdout.strip()
read = run("--mount", "sh", "-c", hide, "sh", CLI, "--home", HOME, "doc", "get", "s", name, cli=shutil.which("unshare"), allow=ANY)
need(read.returncode != 99 and "unshare" not in read.stderr, "cannot mount")
verdict(read.returncode == 0, f"doc get exited with {read.returncode}: {(read.stderr or read.stdout).strip()}")
