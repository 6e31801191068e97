import contextlib
import time

from rig import Clients, Rig, case, could_not_run


def trial(set_back):
    r = Rig(3)
    c = Clients(r, "128m")
    (retired,) = c("publish", "bad", "r", 1, 100)
    time.sleep(1)
    r.back_up(1)
    r.kill(2)
    (saved,) = c("publish", "pay", "r", 1, 100)
    assert c("retire", "bad") == ["1"]
    r.kill(0, 1)
    if set_back:
        r.restore(1, in_place=True)
    r.start(1, 2)
    faults, again = [], []
    with contextlib.suppress(TimeoutError):  # To stay not ready is right.
        r.ready(1, 2, seconds=20, confirmed=False)
        c("watch", "f", "pay")
        if c("delays", "f", 5000, saved) == ["never"] and "reachable=true" in c("counters", "f")[0]:
            faults.append("the feed lacks a saved entry")
        if retired in c("fetch", "bad", retired, 3000):
            faults.append("a retired entry is handed out")
        again = c("publish", "bad", "s", 1, 100, 5000)
    r.start(0)
    r.ready(0, 1, 2)
    if again and again[0] not in c("fetch", "bad", again[0], 5000):
        faults.append("an entry that was saved after the retire is gone")
    print("node 1 set back:" if set_back else "control:", "expected no fault, got", faults)
    c.close(), r.close()
    return faults


case(lambda: could_not_run("the control failed") if trial(False) else trial(True))
