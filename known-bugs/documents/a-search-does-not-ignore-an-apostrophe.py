"""davit-7. A search ignores accents and punctuation (QRY3).

Control: each is sought as it is written.
"""
from rig import CONTROL, Rig, verdict

CASES = {"O'Brien": "obrien", "OBrien": "O'Brien", "D.N.V.": "dnv", "Ħal Far": "hal far", "Hawaiʻi": "hawaii", "船体、腐食": "船体腐食"}
with Rig() as rig:
    rig.admin("index", "add", rig.space, "words", "--text")
    missed = []
    for i, (text, sought) in enumerate(CASES.items()):
        rig.admin.put(f"r{i}", {"text": text})
        rows = rig.admin.ask("search", rig.space, text if CONTROL else sought)["rows"]
        if f"r{i}" not in [row["name"] for row in rows]:
            missed.append(f"{sought} misses {text}")
    verdict(not missed, str(missed))
