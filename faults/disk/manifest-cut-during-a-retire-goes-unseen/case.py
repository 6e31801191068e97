import contextlib
import os
import time

from rig import Clients, Rig, case, could_not_run
from scenes import restart_loses_a_save


def manifest(store):
    """The one that the next start would read, and its size."""
    while True:
        with contextlib.suppress(FileNotFoundError):
            file = store / (store / "CURRENT").read_text().strip()
            return file, file.stat().st_size


def await_change(store, limit):
    before, deadline = manifest(store), time.time() + limit
    while manifest(store) == before and time.time() < deadline:
        time.sleep(0.02)
    return manifest(store) != before


def loses(title, retires):
    """A lone node is its own majority, so what it acknowledges is saved."""
    r = Rig(1, disks=True)
    c = Clients(r, "256m")
    assert c("fill", "old", 200, 200_000) + c("fill", "kept", 100, 200_000) == ["200", "100"]
    r.settle(0)
    store = r.data(0) / "store"
    r.disk(0, sync_ms=1500)  # It stands for a longer compaction.
    if retires:
        assert c("retire", "old") == ["1"]
        assert await_change(store, 120), "the retire changed no table"
    time.sleep(0.2)
    os.truncate(manifest(store)[0], 0)
    has_changed = await_change(store, 120 if retires else 10)
    assert has_changed or not retires, "the cut came after the compaction"
    r.disk(0)
    r.settle(0)
    return restart_loses_a_save(r, c, title, 5_000)


def main():
    if loses("control, cut with no retire", False):
        could_not_run("the control failed")
    return loses("cut during a retire", True)


case(main)
