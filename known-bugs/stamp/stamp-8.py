#!/usr/bin/env python3
"""stamp-8. A signed report has 12.50. An increment and its undo must leave it signed. Control: 12.5."""
from stamplib import *

with Rig(cli=under_test()) as rig:
    anna = rig.admin
    anna("doc", "put", "aurora", "survey", stdin='{"n": 12.5}' if CONTROL else '{"n": 12.50}')
    sign(anna, "survey")
    anna.edit("survey", inc(1))
    anna("doc", "undo", "aurora", "survey")
    verdict(review(anna, "survey")["state"] == "signed", said(anna("doc", "review", "aurora", "survey")))
