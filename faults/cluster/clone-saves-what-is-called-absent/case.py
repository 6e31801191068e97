import contextlib
import shutil
import signal
import time

from rig import Clients, FAR, NEAR, Rig, TWIN, case, could_not_run


def clone(r, same_inodes):
    """A device's snapshot keeps inode numbers. So the clone gets the folder's, and the original its open files."""
    r.send(signal.SIGSTOP, 2)
    time.sleep(0.2)
    store, other = r.data(2) / "store", r.data(TWIN) / "store"
    r.data(TWIN).mkdir()
    if same_inodes:
        store.rename(other)
        store.mkdir()
        for file in list(other.iterdir()):
            if file.name == "IDENTITY":
                shutil.copy(file, store)
            else:
                shutil.copy(file.rename(store / file.name), other)
    else:
        shutil.copytree(store, other)
    r.send(signal.SIGCONT, 2)


def trial(same_inodes):
    r = Rig(3, proxies=True)
    c = Clients(r, "128m")
    c("publish", "pay", "r", 1, 100)
    r.shape([0, 2, NEAR], [1, TWIN, FAR], cut=True)
    for source in 1, FAR:
        r.routes[source, 2].point_at(r.ports[TWIN])
        r.routes[source, 2].up.set(), r.routes[source, 2].down.set()
    r.shape([TWIN], [0], cut=True)
    r.routes[2, 1].up.set(cut=True)
    clone(r, same_inodes)
    r.start(TWIN, member=2)
    with contextlib.suppress(TimeoutError):
        r.ready(TWIN, 1, seconds=15, confirmed=False)
    saved = c("publish", "pay", "s", 1, 100, 5000, group=FAR)
    answer = c("fetch", "pay", saved[0], 5000) if saved else None
    print(
        "a device's clone:" if same_inodes else "control, a copied folder:",
        "expected not saved, or not absent; got",
        f"saved, and the other side says {answer[0]} with {len(answer) - 2} entries" if saved else "not saved",
    )
    c.close(), r.close()
    return bool(saved) and answer[0] == "whole" and saved[0] not in answer


case(lambda: could_not_run("the control failed") if trial(False) else trial(True))
