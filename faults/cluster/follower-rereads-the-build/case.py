import shutil

from rig import Clients, Rig, case, could_not_run
from scenes import follow_node_0, move_to_node_1


def trial(replace):
    r = Rig(3)
    c = Clients(r, "768m")
    assert c("fill", "pay", 10000, 20_000) == ["10000"]
    r.kill(1)
    follow_node_0(c)
    if replace:
        shutil.rmtree(r.data(1))
    delay, megabytes = move_to_node_1(r, c)
    print(
        "its next node was replaced:" if replace else "control, its next node was restarted:",
        f"expected the entry within 2000 ms and little read again; got {delay} ms, and {megabytes} of 200 MB",
    )
    c.close(), r.close()
    return delay == "never" or int(delay) > 2000 or megabytes > 100


case(lambda: could_not_run("the control was late") if trial(False) else trial(True))
