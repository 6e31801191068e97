import os
import time

from rig import Clients, Rig, case, could_not_run


def seconds_until_written(file, limit):
    size, began = file.stat().st_size, time.time()
    while file.stat().st_size == size and time.time() - began < limit:
        time.sleep(0.02)
    return time.time() - began


def loses(title, retires):
    """A lone node is its own majority, so what it acknowledges is saved."""
    r = Rig(1, disks=True)
    c = Clients(r, "256m")
    assert c("fill", "old", 200, 200_000) + c("fill", "kept", 100, 200_000) == ["200", "100"]
    time.sleep(3)
    (manifest,) = (r.data(0) / "store").glob("MANIFEST-*")
    r.disk(0, sync_ms=1500)  # It stands for a longer compaction.
    if retires:
        assert c("retire", "old") == ["1"]
        seconds_until_written(manifest, 20)
    time.sleep(0.2)
    os.truncate(manifest, 0)
    gap = seconds_until_written(manifest, 10)
    if gap < 2:
        could_not_run("RocksDB appended too soon")
    r.disk(0)
    time.sleep(4)
    saved = c("publish", "pay", "r", 1, 100, 5_000)
    r.kill(0)
    r.start(0, flags=["--accept-loss"])
    r.ready(0)
    lost = [digest for digest in saved if digest not in c("fetch", "pay", digest, 30_000)]
    print(f"{title}, no append for {gap:.0f} s: expected 0 lost; got {len(saved)} saved, {len(lost)} lost")
    c.close(), r.close()
    return bool(lost)


def main():
    if loses("control, cut with no retire", False):
        could_not_run("the control failed")
    return loses("cut during a retire", True)


case(main)
