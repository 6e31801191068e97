import contextlib
import shutil

from rig import Clients, Rig, case, could_not_run


def main():
    r = Rig(3)
    c = Clients(r, "128m")
    (digest,) = c("publish", "pay", "r", 1, 100)
    r.kill(0, 1, 2)
    r.restart(0, 1, 2)
    if digest not in c("fetch", "pay", digest, 5000):
        could_not_run("the control, a plain restart, lost the entry")
    r.kill(0, 1, 2)
    for slot in r.members:
        shutil.rmtree(r.data(slot) / "store")
    r.start(0, 1, 2)
    with contextlib.suppress(TimeoutError):
        r.ready(0, 1, 2, seconds=25)
    answer = c("fetch", "pay", digest, 3000)
    print("control: found after a plain restart")
    print("expected: not ready until --accept-loss")
    print(
        "got:     ",
        [r.get(slot, "/ready")[1].strip() for slot in r.members],
        f"fetch: {answer[0]}, {len(answer) - 2} entries",
    )
    return answer[0] == "whole"


case(main)
