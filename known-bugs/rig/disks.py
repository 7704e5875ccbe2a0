"""What befalls a stopped node's or device's machine: copies, rollbacks, reboots and wrong clocks."""
import getpass
import json
import shutil
from pathlib import Path

from .outcome import need
from .programs import installed, run


def copy_folder(device):
    """Returns a function that puts the copy back. The device can tell that it was restored."""
    copy = shutil.copytree(device.home, device.rig.new_path())

    def put_back():
        shutil.rmtree(device.home)
        shutil.copytree(copy, device.home)
    return put_back


def snapshot(folder):
    """Returns a function that rolls the folder back as a machine's snapshot would: files keep their inodes, and unchanged ones their times."""
    def contents():
        return {file: file.read_bytes() for file in folder.rglob("*") if file.is_file()}

    then = contents()

    def roll_back():
        now = contents()
        for file in now.keys() - then.keys():
            file.unlink()
        for file, data in then.items() - now.items():
            file.parent.mkdir(parents=True, exist_ok=True)
            file.write_bytes(data)
    return roll_back


def reboot(rig, *nodes):
    """What a reboot takes from a node: its mark in shared memory, and any note there that it has left."""
    cluster = json.loads(rig.map.read_text())
    for n in nodes:
        mark = Path("/dev/shm") / f"blindrelay-{getpass.getuser()}" / cluster["nodes"][n]["key"]
        need(mark.exists(), f"node {n} has no mark")
        mark.unlink()
        mark.with_name(f"{cluster['cluster']}-{n}.left").unlink(missing_ok=True)


def wrong_clock(offset):
    """The environment of a process whose wall clock is off by this much, such as "+25h"."""
    library = run("-m", "-f", "+0", "printenv", "LD_PRELOAD", cli=installed("faketime")).stdout.strip()
    return {"LD_PRELOAD": library, "FAKETIME": offset, "FAKETIME_DONT_FAKE_MONOTONIC": "1",
            "FAKETIME_FORCE_MONOTONIC_FIX": "0", "NO_FAKE_STAT": "1"}
