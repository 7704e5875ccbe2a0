"""The checkout's rig and browser driver. Run the scripts from a checkout's root."""
import sys
from pathlib import Path
sys.dont_write_bytecode = True
sys.path[:0] = [str(Path.cwd() / "known-bugs"), str(Path.cwd() / "known-bugs/screen")]
import rig as _rig, pages as _pages
from pages import *


def press(page, element, hold_ms=120, x=0, y=0):
    """A tap that lasts as long as a person's."""
    page.script("arguments[0].scrollIntoView({block: 'center'})", element)
    page("POST", "/actions", {"actions": [{"type": "pointer", "id": "mouse", "actions": [
        {"type": "pointerMove", "origin": element, "x": x, "y": y}, {"type": "pointerDown", "button": 0},
        {"type": "pause", "duration": hold_ms}, {"type": "pointerUp", "button": 0}]}]})
    time.sleep(0.6)


def chord(page, key):
    page("POST", "/actions", {"actions": [{"type": "key", "id": "keys", "actions": [
        {"type": way, "value": k} for way, k in [("keyDown", "\ue009"), ("keyDown", key), ("keyUp", key), ("keyUp", "\ue009")]]}]})


def leave(page):
    page.click(".toolbar .state")
    page.stored()


def patch(app, *operations, **where):
    app("POST", app.doc("/edits", **where), {"patch": list(operations)})


def splice(at, erase, insert):
    return {"op": "splice", "path": "/notes", "at": at, "delete": erase, "insert": insert}


def crew(rig, **fields):
    """The user's app, a shipmate's, and the user's page at a report that both have."""
    mate, own = two_apps(rig)
    own.put(survey(**fields))
    meet(own, mate)
    return own, mate, rig.page(own, "Annual survey")


def arrive(own, mate):
    meet(own, mate)
    time.sleep(1.5)


def enter_date(page):
    """Puts the caret in the date's month, with the Tab key."""
    page.click("[name='/inspector']")
    page.keys(TAB)
    need(page.script("return document.activeElement.name") == "/date", "the date does not follow the inspector")


def sheet(rig, text, *options):
    done = rig.admin("csv", "import", rig.space, rig.file("sheet.csv", text), *options, allow=ANY)
    return done.returncode, " ".join((done.stdout + done.stderr).split())


def publish(rig, fields, **rules):
    schema = {"$id": "log", "type": "object", "properties": fields, **rules}
    return re.search("log@\\w+", rig.admin("form", "publish", rig.file("form.json", json.dumps(schema)), rig.space).stdout)[0]
