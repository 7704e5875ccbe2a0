"""holds-8. Seed 1167 of NoEditIsLostTest.amongAllOfThem: an edit is undone, then held, and a redo brings nothing back.
It needs the test libraries that `mvn test` fetches. --control: the seed before it."""
import re
from served import *

run("--version", timeout=900)
maven = subprocess.check_output(["mvn", "--batch-mode", "--debug", "--non-recursive", "validate"], text=True)
repository = Path(re.search("Using local repository at (.*)", maven)[1])
libraries = ["org/assertj/assertj-core", "org/junit/jupiter", "org/opentest4j", "org/jspecify"]
jars = [jar for each in libraries for jar in sorted((repository / each).rglob("*.jar"), reverse=True)]
path = os.pathsep.join(map(str, [SCRATCH.name, JAR, *jars]))
subprocess.run(["javac", "-proc:none", "-nowarn", "-encoding", "UTF-8", "-d", SCRATCH.name, "-cp", path,
                "-sourcepath", ROOT / "device/merge/src/test/java", Path(__file__).with_name("HeldRedo.java")], check=True)
story = subprocess.check_output(["java", "-cp", path, "org.blindrelay.merge.HeldRedo", "1166" if CONTROL else "1167"],
                                encoding="utf-8", errors="replace")
steps = re.findall(r"^#\d (\w+)", story, re.MULTILINE)
need(not story or steps[-1:] == ["redoes"], "the seed fails in another way: " + story[-200:])
verdict(not story, "a redo brought nothing back" if story else "the judge has no objection")
