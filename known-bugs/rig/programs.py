"""Running the product's commands and one-file Java programs, and finding them ports."""
import http.client
import json
import os
import random
import shutil
import socket
import subprocess
import sys
import tempfile
from pathlib import Path

from .outcome import need

ROOT = Path(__file__).resolve().parents[2]
CLI = ROOT / "blindrelay"
ENV = {"BLINDRELAY_JAVA_OPTS": "-XX:ActiveProcessorCount=2 -Xmx512m", **os.environ,
       "BLINDRELAY_PASSPHRASE": "correct horse battery staple"}
ANY = range(-64, 256)  # Every exit status.
SCRATCH = tempfile.TemporaryDirectory()
_port_holders = []


def run(*args, cli=CLI, stdin=None, allow=(0,), timeout=300, env={}):
    done = subprocess.run([cli, *map(str, args)], input=stdin, env={**ENV, **env}, timeout=timeout, cwd=SCRATCH.name,
                          capture_output=True, encoding="utf-8", errors="replace")
    need(done.returncode in allow, f"{' '.join(map(str, args))[-120:]}: exit {done.returncode}: {said(done)[-300:]}")
    return done


def said(done):
    """All that a command printed, on one line."""
    return " ".join(f"{done.stdout} {done.stderr}".split())


def build(cli=CLI):
    run("--version", cli=cli, timeout=900)


def java_arguments(source, *args):
    """Those with which `java` runs a program that lies beside the script, against the product's jar."""
    return ["-Xmx1g", "-cp", ROOT / "target/launcher/blindrelay.jar", Path(sys.argv[0]).resolve().with_name(source), *args]


def java(source, *args):
    """The output of such a program, which must succeed."""
    build()
    return run(*java_arguments(source, *args), cli="java", timeout=600).stdout.strip()


def installed(program):
    need(shutil.which(program), f"this needs {program}")
    return shutil.which(program)


def call(port, method, path, body=None, headers={}):
    """The status and answer of a call with JSON, on loopback."""
    link = http.client.HTTPConnection("127.0.0.1", port, timeout=120)
    try:
        link.request(method, path, None if body is None else json.dumps(body), headers)
        answer = link.getresponse()
        return answer.status, json.loads(answer.read())
    finally:
        link.close()


def free_ports():
    """A base port whose range of 100 is held for this process, by a socket on its last port."""
    first, last = map(int, os.environ.get("PORTS", "20000-31999").split("-"))
    while True:
        base, holder = random.randrange(first, last, 100), socket.socket()
        try:
            holder.bind(("127.0.0.1", base + 99))
            socket.create_server(("127.0.0.1", base)).close()  # A stray cluster may still have it.
        except OSError:
            continue
        _port_holders.append(holder)
        return base
