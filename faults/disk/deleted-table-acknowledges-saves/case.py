import os
import time

from rig import Clients, Rig, case, could_not_run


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
    saved = c("publish", "pay", "r", 1, 100, 10_000)
    r.kill(0)
    r.start(0, flags=["--accept-loss"])
    r.ready(0)
    lost = [digest for digest in saved if digest not in c("fetch", "pay", digest, 30_000)]
    print(f"{title}: expected no save that a restart loses; got {len(saved)} saved, {len(lost)} lost")
    c.close(), r.close()
    return bool(lost)


def main():
    if loses("control, no fault", "*.log", lambda file: None):
        could_not_run("the control failed")
    return loses("*.sst is deleted", "*.sst", os.unlink) | loses("CURRENT is deleted", "CURRENT", os.unlink)


case(main)
