"""A restored tablet on a link with a round trip of 4.4 s, each connection of which lasts 10 s. All three nodes are up, and each sync ends.
An edit with an id from before the restore must be taken after such syncs. --control leaves the link whole.
"""
from sextantlib import *
from relays import SlowLinks

LIFE = float(os.environ.get("LIFE", 10))
TRIP = float(os.environ.get("TRIP", 4.4))


class BriefLinks(SlowLinks):
    def accept(self, server, port):
        threading.Thread(target=super().accept, args=(server, port), daemon=True).start()
        seen = set()
        while not CONTROL:
            for end in set(self.ends) - seen:
                seen.add(end)
                timer = threading.Timer(LIFE, self.end, [end])
                timer.daemon = True
                timer.start()
            time.sleep(0.02)

    def end(self, end):
        with contextlib.suppress(OSError):
            end.shutdown(socket.SHUT_RDWR)


with Rig(cli=LAUNCHER) as rig:
    rig.admin.put("survey", {"defects": []})
    tablet = rig.device("t1")
    app = App(tablet)
    app.online(False)
    body = {"seen": app.get("survey")["heads"], "id": "edit-1", "patch": [{"op": "add", "path": "/defects/-", "value": "crack"}]}
    app.stop()
    BriefLinks(tablet, TRIP)
    rig.backup(tablet.home)()
    results = []
    for _ in range(4):
        done = json.loads(tablet("sync", "--json", "--timeout", 60, allow=ANY).stdout)
        app.start()
        status, answer = app.call("POST", app.doc("survey") + "/edits", body)
        app.stop()
        results.append((done["up_to_date"], bool(done["current_as_of"]), status))
        if status == 200:
            break
    need(results[-1][1], f"the syncs did not end: {results}")
    verdict(status == 200, f"(up to date, current, the edit's status) after each sync: {results}; {answer}")
