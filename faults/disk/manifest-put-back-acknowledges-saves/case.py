import shutil
import time

from rig import Clients, Rig, case, could_not_run
from scenes import restart_loses_a_save


def loses(title, take_away):
    """A lone node is its own majority, so what it acknowledges is saved."""
    r = Rig(1)
    c = Clients(r, "256m")
    assert c("publish", "pay", "early", 1, 100)
    (manifest,) = (r.data(0) / "store").glob("MANIFEST-*")
    take_away(manifest, r.work / "trash")
    time.sleep(2)
    assert r.get(0, "/ready")[0]
    (r.work / "trash").rename(manifest)
    time.sleep(2)
    if r.is_ready(0):
        c("fill", "other", 40, 1_000_000)  # More than the log holds, so a table is written.
        time.sleep(3)
    return restart_loses_a_save(r, c, title, 5_000)


def copy_and_delete(file, trash):
    shutil.copy(file, trash)
    file.unlink()


def main():
    if loses("control, the same file comes back", lambda file, trash: file.rename(trash)):
        could_not_run("the control failed")
    return loses("a whole copy comes back, as from another disk", copy_and_delete)


case(main)
