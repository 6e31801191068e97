import os
import time

from rig import Clients, Rig, case, could_not_run
from scenes import restart_loses_a_save


def loses(title, pattern, fault):
    """A lone node is its own majority, so what it acknowledges is saved."""
    r = Rig(1)
    c = Clients(r, "128m")
    assert c("publish", "pay", "early", 1, 100)
    r.kill(0)
    r.restart(0)  # It now has a table.
    assert c("publish", "pay", "later", 1, 100)
    for file in list((r.data(0) / "store").glob(pattern)):
        fault(file)
    time.sleep(2)
    return restart_loses_a_save(r, c, title, 10_000)


def main():
    if loses("control, no fault", "*.log", lambda file: None):
        could_not_run("the control failed")
    return loses("*.sst is deleted", "*.sst", os.unlink) | loses("CURRENT is deleted", "CURRENT", os.unlink)


case(main)
