import os
import signal
import sys

from rig import Rig, broken, release, until

old = release("e0f0cbc")


def forms(title, offset, is_due):
    r = Rig(sys.argv[1], offset=offset)
    r.start(0, launcher=old)
    until(lambda: is_due(r), 60, step=0.0002) or broken("the old node did not start")
    r.stop(0, signal.SIGKILL)
    for i in range(3):
        r.start(i)
    until(lambda: r.get(0, "/ready")[0] == 200 or "operator" in r.get(0, "/ready")[1], 60) or broken(r.log("node0"))
    formed = r.ready(seconds=10)
    print(f"{title}: expected ready, got {r.get(0, '/ready')[1].strip()}")
    r.close()
    return formed


if not forms("control, killed once it listens", 0, lambda r: r.get(0, "/live")[0] == 200):
    broken("the control failed")
sys.exit(
    not forms("killed just after it made its store", 10, lambda r: os.path.exists(r.data(0) + "/store/last-commit"))
)
