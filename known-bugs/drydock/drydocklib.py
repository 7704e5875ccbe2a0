"""What drydock's scripts share, on top of rig.py: an operator's commands, and a real S3 server behind proxies."""
import sys
from pathlib import Path
sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from rig import *
import hashlib, hmac, http.client, http.server, re, threading, urllib.parse
from concurrent.futures import ThreadPoolExecutor

ENV["AWS_EC2_METADATA_DISABLED"] = "true"
ENV.setdefault("BLINDRELAY_JAVA_OPTS", "-Xmx768m")
KEY, SECRET, REGION = "trial", "secret", "us-east-1"
T0 = time.time()


def say(*what):
    print(f"{time.time() - T0:5.0f} s ", *what, flush=True)


def each(work, things, at_once=3):
    with ThreadPoolExecutor(at_once) as pool:
        return list(pool.map(work, things))


def until(holds, seconds, pause=0.5):
    end = time.time() + seconds
    while not (got := holds()) and time.time() < end:
        time.sleep(pause)
    return got


def said(done, most=400):
    return " ".join((done.stdout + " " + done.stderr).split())[-most:]


def fetch(port, method, path, body=None, headers={}, timeout=30):
    link = http.client.HTTPConnection("127.0.0.1", port, timeout=timeout)
    try:
        link.request(method, path, body, headers)
        reply = link.getresponse()
        return reply.status, reply.getheaders(), reply.read()
    finally:
        link.close()


class Store:
    """One SeaweedFS on loopback. Each of its buckets has an endpoint of its own: a proxy that can fail."""

    def __init__(self, rig):
        weed = shutil.which("weed") or Path.home() / ".cache/blindrelay-seaweedfs/bin/weed"
        need(Path(weed).exists(), "no weed")
        self.port = p = free_ports()
        self.made = 0
        (rig.dir / "s3").mkdir()
        rig.spawn([weed, "server", "-s3", f"-dir={rig.dir / 's3'}", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.peers=none",
                   "-master.telemetry=false", "-volume.preStopSeconds=0", "-volume.minFreeSpace=100MiB", "-volume.max=100",
                   "-master.volumeSizeLimitMB=256", "-s3.port.iceberg=0", f"-s3.port={p}", f"-s3.port.grpc={p + 1}",
                   f"-master.port={p + 2}", f"-master.port.grpc={p + 3}", f"-volume.port={p + 4}", f"-volume.port.grpc={p + 5}",
                   f"-filer.port={p + 6}", f"-filer.port.grpc={p + 7}"],
                  env={"AWS_ACCESS_KEY_ID": KEY, "AWS_SECRET_ACCESS_KEY": SECRET}, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)

    def call(self, method, path, query={}, body=b""):
        now = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
        query = "&".join(f"{k}={urllib.parse.quote(v, safe='')}" for k, v in sorted(query.items()))
        headers = {"host": f"127.0.0.1:{self.port}", "x-amz-content-sha256": hashlib.sha256(body).hexdigest(), "x-amz-date": now}
        text = "\n".join([method, path, query, "".join(f"{k}:{v}\n" for k, v in headers.items()), ";".join(headers),
                          headers["x-amz-content-sha256"]])
        scope, key = f"{now[:8]}/{REGION}/s3/aws4_request", ("AWS4" + SECRET).encode()
        for part in scope.split("/") + [f"AWS4-HMAC-SHA256\n{now}\n{scope}\n{hashlib.sha256(text.encode()).hexdigest()}"]:
            key = hmac.new(key, part.encode(), "sha256").digest()
        headers["authorization"] = f"AWS4-HMAC-SHA256 Credential={KEY}/{scope}, SignedHeaders={';'.join(headers)}, Signature={key.hex()}"
        try:
            status, _, data = fetch(self.port, method, path + ("?" + query if query else ""), body, headers)
        except OSError:
            return 0, b""
        return status, data

    def bucket(self, name):
        need(until(lambda: self.call("PUT", "/" + name)[0] in (200, 409), 90), "the S3 server did not start")
        self.made += 1
        return Bucket(self, name, self.port + 10 + self.made)


class Bucket:
    """Set `fault` to a function of (method, path). It gives None to pass the request on, an HTTP status, or "cut"."""

    def __init__(self, store, name, port):
        self.store, self.name, self.port, self.fault, self.seen = store, name, port, None, []
        bucket = self

        class Proxy(http.server.BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"

            def serve(self):
                body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
                fault = bucket.fault and bucket.fault(self.command, self.path)
                if isinstance(fault, int):
                    code = {503: "ServiceUnavailable", 403: "AccessDenied"}.get(fault, "InternalError")
                    status, headers, data = fault, [], f"<Error><Code>{code}</Code><Message>{code}</Message></Error>".encode()
                else:
                    sent = {k: v for k, v in self.headers.items() if k.lower() != "expect"}
                    status, headers, data = fetch(store.port, self.command, self.path, body, sent)
                bucket.seen.append((time.time(), self.command, self.path, status))
                self.send_response_only(status)
                for k, v in headers:
                    if k.lower() not in ("content-length", "transfer-encoding", "connection"):
                        self.send_header(k, v)
                self.send_header("Content-Length", len(data))
                self.end_headers()
                self.wfile.write(data[:len(data) // 2] if fault == "cut" else data)
                self.close_connection |= fault == "cut"
            do_GET = do_PUT = do_DELETE = serve

            def log_message(self, *_):
                pass

        class Server(http.server.ThreadingHTTPServer):
            request_queue_size = 128

            def handle_error(self, *_):
                pass
        threading.Thread(target=Server(("127.0.0.1", port), Proxy).serve_forever, daemon=True).start()

    def setting(self):
        return {"endpoint": f"http://127.0.0.1:{self.port}", "region": REGION, "bucket": self.name, "access_key": KEY, "secret_key": SECRET}

    def keys(self):
        status, data = self.store.call("GET", "/" + self.name, {"list-type": "2"})
        need(status == 200, f"cannot list {self.name}")
        return set(re.findall("<Key>(.*?)</Key>", data.decode()))

    def packs(self):
        return {key for key in self.keys() if re.fullmatch("packs(/[0-9a-f]{64}){3}", key)}

    def empty(self):
        for key in sorted(self.keys(), reverse=True):
            self.store.call("DELETE", f"/{self.name}/{key}")


def cold(*buckets, **more):
    return {"buckets": [b.setting() for b in buckets], **more}


class Ops(Rig):
    def op(self, verb, *args, **kw):
        return run("cluster", verb, "--dir", self.cluster, *args, cli=self.cli, **kw)

    def status(self):
        return json.loads(self.op("status", "--json", allow=ANY).stdout)

    def serving(self, count, seconds=90):
        return until(lambda: (s := self.status())["serving"] >= count and not s["troubles"], seconds)

    def backups(self, n):
        return self.dir / "backups" / str(n)

    def back_up(self, n, *args, **kw):
        return run("backup", "create", "--dir", self.node(n), "--to", self.backups(n), *args, cli=self.cli, **kw)

    def restore(self, n, *args, **kw):
        return run("backup", "restore", "--dir", self.node(n), "--from", self.backups(n), *args, cli=self.cli, **kw)

    def configure(self, n, **settings):
        """Changes node.json, and gives the node a monitor. None deletes a key."""
        file = self.node(n) / "node.json"
        both = {**json.loads(file.read_text()), "monitor": f"127.0.0.1:{self.port + 50 + n}", **settings}
        file.write_text(json.dumps({k: v for k, v in both.items() if v is not None}))

    def probe(self, n, path):
        try:
            status, _, data = fetch(self.port + 50 + n, "GET", path, timeout=10)
            return status, data.decode()
        except OSError:
            return 0, ""

    def metric(self, n, name):
        found = re.search(rf"^blindrelay_{name}(?:_total)? (\S+)$", self.probe(n, "/metrics")[1], re.M)
        return float(found[1]) if found else 0

    def ready(self, n, seconds=90):
        return until(lambda: self.probe(n, "/readyz")[0] == 200, seconds)

    def restart_in_turn(self, nodes, **settings):
        """The manual's loop: may-stop, restart, /readyz."""
        for n in nodes:
            need(until(lambda: self.op("may-stop", "--node", n, allow=ANY).returncode == 0, 60), f"node {n} may not stop")
            self.op("stop", "--node", n)
            self.configure(n, **settings)
            self.start(n)
            need(self.ready(n), f"node {n} did not get ready")

    def restart_all(self, **settings):
        self.op("down")
        for n in range(self.size):
            self.configure(n, **settings)
        self.op("up")

    def host(self, n):
        return f"127.0.0.1:{self.port + n}"

    def attach(self, device, space, doc, name, size):
        file = self.dir / f"photo-{space}-{doc}-{name}"
        file.write_bytes(os.urandom(size))
        device("doc", "attach", space, doc, name, file)
        return space, doc, name, file

    def reads(self, device, photo):
        space, doc, name, file = photo
        done = subprocess.run([device.cli, "--home", device.home, "doc", "attachment", space, doc, name], env=ENV, capture_output=True, timeout=200)
        return done.stdout == file.read_bytes()

    def replicas(self, space):
        partitions = json.loads((self.cluster / "cluster.json").read_text())["partitions"]
        ids = {s["name"]: s["id"] for s in json.loads(self.admin("space", "list", "--json").stdout)}
        return partitions[(int(ids[space][:16], 16) >> 1) % len(partitions)]["replicas"]

    def confirm(self, n, *args, **kw):
        return run("backup", "confirm", "--dir", self.node(n), *args, cli=self.cli, **kw)

    def log(self, n, last=1):
        return " | ".join(line[:300] for line in (self.node(n) / "log").read_text().splitlines()[-last:])


def erase(rig, name):
    rig.admin("erasure", "confirm", rig.space, name, "--recovery", rig.dir / "admin-recovery-key.json", "--yes")
