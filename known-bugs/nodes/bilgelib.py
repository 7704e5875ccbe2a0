"""Two buckets in memory (from chart's library), and small helpers."""
import contextlib, hashlib, http.server, json, os, re, shutil, time, urllib.request
from urllib.parse import parse_qsl, urlsplit
from rig import ANY, need, until
from rig.links import in_background
from rig.programs import run


class Bucket:
    """A small S3 bucket in memory, on loopback. It answers 503 while `is_down`."""

    def __init__(self, port):
        self.port, self.objects, self.is_down = port, {}, False
        bucket = self

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"

            def serve(self):
                body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
                status, data = bucket.answer(self.command, urlsplit(self.path), body)
                self.send_response_only(status)
                self.send_header("Content-Length", len(data))
                self.end_headers()
                self.wfile.write(data)
            def log_message(self, *_): pass
            do_GET = do_PUT = do_DELETE = serve

        server = http.server.ThreadingHTTPServer(("127.0.0.1", port), Handler)
        server.handle_error = lambda *_: None
        in_background(server.serve_forever)

    def answer(self, method, url, body):
        key = url.path.partition("/photos")[2].lstrip("/")
        if self.is_down:
            return 503, b"<Error><Code>ServiceUnavailable</Code></Error>"
        if method == "PUT":
            self.objects[key] = body
            return 200, b""
        if method == "DELETE":
            self.objects.pop(key, None)
            return 204, b""
        if not key:
            query = dict(parse_qsl(url.query))
            keys = [k for k in sorted(self.objects) if k.startswith(query.get("prefix", "")) and k > query.get("start-after", "")]
            listed = "".join(f"<Contents><Key>{k}</Key></Contents>" for k in keys)
            return 200, f"<ListBucketResult><IsTruncated>false</IsTruncated>{listed}</ListBucketResult>".encode()
        return (200, self.objects[key]) if key in self.objects else (404, b"<Error><Code>NoSuchKey</Code></Error>")

    def setting(self):
        return {"endpoint": f"http://127.0.0.1:{self.port}", "region": "us-east-1", "bucket": "photos", "access_key": "trial", "secret_key": "secret"}


def stored_bytes(folder):
    total = 0
    for file in folder.glob("**/segments/*"):
        with contextlib.suppress(FileNotFoundError):
            total += file.stat().st_size
    return total


def go_cold(rig, folder=None):
    """Gives every node two buckets, to which attachments move at once. Returns them."""
    folder, buckets = folder or rig.cluster, [Bucket(rig.port + 70), Bucket(rig.port + 71)]
    rig.operate("down", folder=folder)
    for file in folder.glob("node-*/node.json"):
        cold = {"compact_after_seconds": 1, "cold": {"after_days": 0, "buckets": [each.setting() for each in buckets]}}
        file.write_text(json.dumps({**json.loads(file.read_text()), **cold}))
    rig.operate("up", folder=folder)
    return buckets


def erase(rig, name, space=None, **kw):
    return rig.admin("erasure", "confirm", space or rig.space, name, "--yes", "--recovery", rig.dir / "admin-recovery-key.json",
                     env={"BLINDRELAY_RECOVERY_CODE": rig.recovery_code}, **kw)


def attach(device, document, name, size):
    content = os.urandom(size // 2).hex()
    device.doc("attach", document, name, device.rig.file(content))
    return content


def settings(rig, n, **more):
    file = rig.node(n) / "node.json"
    file.write_text(json.dumps({**json.loads(file.read_text()), **more}))


def metrics(port):
    text = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://127.0.0.1:{port}/metrics", timeout=5).read().decode()
    return {k.removeprefix("blindrelay_"): float(v) for k, v in re.findall(r"^(\w+) (\S+)$", text, re.M)}


def replicas(rig, space_id):
    partitions = rig.partitions(0)
    return partitions[(int.from_bytes(space_id[:8], "big") >> 1) % len(partitions)]["replicas"]


def replicas_of_space(rig):
    return replicas(rig, bytes.fromhex(next(one["id"] for one in rig.admin.ask("space", "list") if one["name"] == rig.space)))


def replicas_of_inbox(rig, device):
    return replicas(rig, hashlib.sha256(b"\x08" + bytes.fromhex(device.id())).digest())


def restore_with_a_late_store(rig, late, on_time, own_disk):
    """Every store is lost, and restored from the backups that exist. Node `late` has a newer store, on its own disk or in a backup.

    Unless `on_time`, that turns up only later. Returns the function that then does what recovery.md says.
    """
    kept = rig.dir / "turned-up"
    if not own_disk:
        run("backup", "create", "--dir", rig.node(late), "--to", kept)
    rig.operate("down")
    for n in range(rig.size):
        if n == late and own_disk:
            if on_time:
                continue
            shutil.move(rig.node(n) / "data", kept)
        else:
            shutil.rmtree(rig.node(n) / "data")
        run("backup", "restore", "--dir", rig.node(n), "--from", kept if n == late and on_time else rig.dir / f"backup-{n}")
    rig.confirm(rig.node(0), "--operator-key", rig.cluster / "operator.key")
    rig.operate("up")

    def hand_over():
        if on_time:
            return
        if own_disk:
            rig.operate("stop", "--node", late)
            shutil.move(rig.node(late) / "data", rig.dir / "restored-store")
            shutil.move(kept, rig.node(late) / "data")
            run("backup", "adopt", "--dir", rig.node(late), allow=ANY)  # It says that the node takes the disk by itself.
            rig.start(late)
        else:
            rig.operate("add", "--host", f"127.0.0.1:{rig.port + rig.size}", "--no-wait")
            run("backup", "restore", "--dir", rig.node(rig.size), "--from", kept)
            rig.start(rig.size)
        rig.operate("wait", "--timeout", 150)
        time.sleep(10)
    return hand_over
