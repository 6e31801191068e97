import time

from rig import case, could_not_run
from scenes import retire_on_a_full_disk


def trial(restarts):
    r, c = retire_on_a_full_disk(has_ballast=False)
    if restarts:
        r.kill(0)
        r.restart(0)
    time.sleep(15)  # Packs and compactions take room for a moment.
    free = r.free_mb(0)
    saved = len(c("publish", "new", "*", 10, 200_000, 8000))
    time.sleep(0.5)  # The node looks at the disk five times a second.
    saved += len(c("publish", "new", "*", 10, 200_000, 8000))
    print("a restart follows:" if restarts else "control, no restart:", "40 MB are retired with 500 MiB free")
    print(f"  expected 20 entries of 200 kB saved then; got {saved}, with {free} MiB free")
    ballast = r.data(0) / "ballast"
    print(f"  the ballast has {ballast.stat().st_size >> 20 if ballast.exists() else 0} MiB")
    c.close(), r.kill(0)
    return saved < 20


case(lambda: could_not_run("the control failed") if trial(False) else trial(True))
