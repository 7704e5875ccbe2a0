"""What the scripts in this folder share. AT=COMMIT tests that commit."""
import sys
from pathlib import Path
sys.dont_write_bytecode = True
sys.path.insert(0, str(Path.cwd() / "known-bugs/vault"))
from vaultlib import *

ENV["BLINDRELAY_JAVA_OPTS"] = "-XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1 -Xmx384m"
ALL = range(3)
NEW = released(os.environ["AT"]) if "AT" in os.environ else CLI


def marks(rig):
    return [f"{f.parent.name}/{f.name}" for f in rig.cluster.glob("node-*/*") if f.name in ("restored", "unproven")]


def dying_disk(rig):
    """The environment of a node whose fsyncs in data/ fail while a file `dead` lies beside that."""
    source, library = rig.dir / "dead.c", rig.dir / "dead.so"
    source.write_text(r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static int flush(long call, int fd) {
  char link[64], path[4096] = {0};
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  char *data = readlink(link, path, sizeof path - 1) > 0 ? strstr(path, "/data/") : 0;
  if (data && strcpy(data, "/dead") && access(path, F_OK) == 0) { errno = EIO; return -1; }
  return syscall(call, fd);
}
int fsync(int fd) { return flush(SYS_fsync, fd); }
int fdatasync(int fd) { return flush(SYS_fdatasync, fd); }
""")
    subprocess.run(["gcc", "-shared", "-fPIC", "-o", library, source], check=True)
    return {"LD_PRELOAD": str(library)}


def serve(rig, nodes):
    return [rig.spawn([NEW, "server", "--dir", rig.node(n)], stdout=open(rig.node(n) / "log", "a"), stderr=subprocess.STDOUT) for n in nodes]


def add_reader(rig):
    reader = rig.enrol("reader")
    rig.admin("space", "add", rig.space, "reader", "--role", "reader")
    rig.admin.sync()
    return reader
