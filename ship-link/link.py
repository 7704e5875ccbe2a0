"""A ship's link for real TCP: two network namespaces, with packets relayed between their TUN devices.

The calling process is ashore. Commands that start with Link.aboard run on the ship.
Needs Linux, unshare, nsenter, ip and /dev/net/tun, and carries about 20 Mbit/s at most.
"""
import asyncio
import fcntl
import os
import struct
import subprocess
import sys
import threading

SHORE, SHIP = "192.0.2.1", "192.0.2.2"


def enter_own_network():
    """Starts this script again where it can reach no other host, and where its children die with it."""
    if os.getpid() != 1:
        isolation = ["--map-root-user", "--net", "--pid", "--mount-proc", "--kill-child"]
        os.execvp("unshare", ["unshare", *isolation, sys.executable, *sys.argv])


def open_tun(name):
    tunsetiff, iff_tun, iff_no_pi = 0x400454CA, 0x0001, 0x1000
    device = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(device, tunsetiff, struct.pack("16sH", name.encode(), iff_tun | iff_no_pi))
    return device


class Direction:
    """A drop-tail queue, then a rate, then a delay. `carried` counts whole IP packets' bytes."""

    def __init__(self, loop, source, sink):
        self.loop, self.source, self.sink = loop, source, sink
        self.kbit, self.delay_s, self.queue_s = 100_000, 0, 1
        self.busy_until = self.carried = 0
        loop.add_reader(source, self.forward)

    def queued_s(self):
        return max(0, self.busy_until - self.loop.time())

    def forward(self):
        packet, wait = os.read(self.source, 1 << 16), self.queued_s()
        if wait <= self.queue_s:
            self.busy_until = self.loop.time() + wait + len(packet) / (125 * self.kbit)
            self.carried += len(packet)
            self.loop.call_at(self.busy_until + self.delay_s, os.write, self.sink, packet)


class Link:
    def __init__(self):
        ship = subprocess.Popen(["unshare", "--net", "sh", "-c", "echo; sleep infinity"], stdout=subprocess.PIPE)
        ship.stdout.readline()
        self.aboard = ["nsenter", "--net", "--target", str(ship.pid)]
        shore_end, ship_end = open_tun("ashore"), open_tun("aboard")
        subprocess.run(["ip", "link", "set", "aboard", "netns", str(ship.pid)], check=True)
        for prefix, name, own, other in ([], "ashore", SHORE, SHIP), (self.aboard, "aboard", SHIP, SHORE):
            # Cubic fills any queue, and is what most tablets and servers use.
            setup = f"""link set lo up
                        addr add {own}/32 dev {name}
                        link set {name} up
                        route add {other} dev {name} congctl cubic"""
            subprocess.run([*prefix, "ip", "-batch", "-"], input=setup, text=True, check=True)
        loop = asyncio.new_event_loop()
        self.up, self.down = Direction(loop, ship_end, shore_end), Direction(loop, shore_end, ship_end)
        threading.Thread(target=loop.run_forever, daemon=True).start()

    def shape(self, round_trip_s, up_kbit, down_kbit, queue_s):
        """Also starts the counts afresh."""
        for direction, kbit in (self.up, up_kbit), (self.down, down_kbit):
            direction.kbit, direction.delay_s, direction.queue_s = kbit, round_trip_s / 2, queue_s
            direction.carried = 0
