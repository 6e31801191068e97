import time

from rig import case, could_not_run
from scenes import retire_on_a_full_disk


def trial(has_ballast):
    r, c = retire_on_a_full_disk(has_ballast)
    time.sleep(3)
    free = r.free_mb(0)
    saved = len(c("publish", "new", "*", 10, 200_000))
    time.sleep(0.5)  # The node looks at the disk five times a second.
    saved += len(c("publish", "new", "*", 10, 200_000))
    print("no ballast:" if not has_ballast else "control, a whole ballast:", "40 MB are retired with 500 MiB free")
    print(f"  expected 20 entries of 200 kB saved then; got {saved}, with {free} MiB free")
    c.close(), r.kill(0)
    return saved < 20


case(lambda: could_not_run("the control failed") if trial(True) else trial(False))
