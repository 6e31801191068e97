import os
import time

from rig import Clients, Rig, case, could_not_run


def loses(title, cut_bytes):
    """A lone node is its own majority, so what it acknowledges is saved."""
    r = Rig(1)
    c = Clients(r, "256m")
    assert c("publish", "pay", "early", 1, 100)
    current = r.data(0) / "store/CURRENT"
    os.truncate(current, current.stat().st_size - cut_bytes)
    time.sleep(3)
    saved = c("publish", "pay", "r", 1, 100, 5_000)
    r.kill(0)
    r.start(0, flags=["--accept-loss"])
    r.ready(0)
    lost = [digest for digest in saved if digest not in c("fetch", "pay", digest, 30_000)]
    print(f"{title}: expected no save that a restart loses; got {len(saved)} saved, {len(lost)} lost")
    c.close(), r.close()
    return bool(lost)


def main():
    if loses("control, nothing is cut", 0) or loses("control, two bytes are cut", 2):
        could_not_run("a control failed")
    return loses("one byte is cut", 1)


case(main)
