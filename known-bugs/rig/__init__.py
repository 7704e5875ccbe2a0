"""Real nodes and devices on loopback, driven through ./blindrelay.

What most scripts need is named here. The modules api, browser, disks, links and releases have the rest.
"""
from .cluster import Rig
from .devices import hand, set_to, settle, splice
from .outcome import CONTROL, need, until, verdict
from .programs import ANY, said
