"""What the browser scripts here share."""
from browser import *



def photos(folder, count, size=20_000, name="photo"):
    folder.mkdir(exist_ok=True)
    files = [folder / f"{name}-{n}.jpg" for n in range(count)]
    for file in files:
        file.write_bytes(os.urandom(size))
    return files


def pick(page, files):
    picker = page.script("return document.querySelector('[type=file]')")
    page("POST", f"/element/{picker[ELEMENT]}/value", {"text": "\n".join(map(str, files))})


def type_at_end(page, text):
    page.select_in_notes(10**6, 10**6)
    page.keys(text)


def is_locked(page):
    return page.script("return document.querySelector('fieldset.form').disabled")


def says(page):
    return {"badge": page.text(".state"), "sync": page.text("button.sync"), "warning": " ".join(page.text(".unsent-warning").split())}
