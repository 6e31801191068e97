import contextlib
import shutil
import threading
import time

from rig import Clients, Rig, case, could_not_run


def fill(c):
    with contextlib.suppress(RuntimeError):  # Its clients are ended.
        c("fill", "other", 40, 1_000_000)  # More than the log holds, so a table is written.


def loses(is_copied):
    """A lone node is its own majority, so what it acknowledges is saved."""
    r = Rig(1)
    c, filler = Clients(r, "256m"), Clients(r, "256m")
    c("fill", "first", 40, 1_000_000)
    r.settle(0)
    store = r.data(0) / "store"
    if is_copied:
        (manifest,) = store.glob("MANIFEST-*")
        shutil.copy(manifest, r.work / "copy").rename(manifest)
    (digest,) = c("publish", "pay", "r", 1, 100)
    logs = list(store.glob("*.log"))
    threading.Thread(target=fill, args=(filler,), daemon=True).start()
    while all(log.exists() for log in logs):
        time.sleep(0.001)
    r.kill(0)
    filler.close()
    r.start(0)
    while (state := r.get(0, "/ready"))[0] != 200 and "operator" not in state[1] and r.running():
        time.sleep(0.1)
    is_kept = state[0] == 200 and digest in c("fetch", "pay", digest, 30_000)
    print(f"  expected the save to be there; got {is_kept}, and the node says: {state[1].strip()}")
    r.close()
    return not is_kept


def main():
    print("control: only the crash")
    if loses(False):
        could_not_run("the control failed")
    print("the manifest is a copy")
    return loses(True)


case(main)
