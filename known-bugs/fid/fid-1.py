#!/usr/bin/env python3
"""fid-1. 12.50 gets +1 and -1, reads 12.5, and is signed. An increment and its undo must leave it signed.
Control: no +1 and -1 beforehand. With --old it runs on 0.4.0."""
from fidlib import *

with Rig(cli=under_test()) as rig:
    anna = rig.admin
    anna("doc", "put", "aurora", "survey", stdin='{"n": 12.50}')
    if not CONTROL:
        anna.edit("survey", inc(1), inc(-1))
    sign(anna, "survey")
    signed = anna.shows("survey").strip()
    anna.edit("survey", inc(3))
    anna("doc", "undo", "aurora", "survey")
    state = review(anna, "survey")["state"]
    verdict(state == "signed", f"signed {signed}; after the undo {anna.shows('survey').strip()}, {state}")
