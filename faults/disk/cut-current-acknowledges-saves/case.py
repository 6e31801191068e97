import os
import time

from rig import Clients, Rig, case, could_not_run
from scenes import restart_loses_a_save


def loses(title, cut_bytes):
    """A lone node is its own majority, so what it acknowledges is saved."""
    r = Rig(1)
    c = Clients(r, "256m")
    assert c("publish", "pay", "early", 1, 100)
    current = r.data(0) / "store/CURRENT"
    os.truncate(current, current.stat().st_size - cut_bytes)
    time.sleep(3)
    return restart_loses_a_save(r, c, title, 5_000)


def main():
    if loses("control, nothing is cut", 0) or loses("control, two bytes are cut", 2):
        could_not_run("a control failed")
    return loses("one byte is cut", 1)


case(main)
