import time

from rig import Clients, Rig, case, could_not_run
from scenes import follow_node_0, move_to_node_1


def trial(busy):
    r = Rig(3)
    c = Clients(r, "768m")
    assert c("publish", "pay", "first", 1, 100)
    time.sleep(2)
    if busy:
        seeder = Clients(r, "128m")
        for _ in range(20):
            seeder("publishing", "pay")
        time.sleep(2)
    r.kill(1)
    if busy:
        seeder.close()
    assert c("fill", "pay", 5000, 20_000) == ["5000"]
    follow_node_0(c)
    delay, megabytes = move_to_node_1(r, c)
    print(
        "its next node crashed while busy:" if busy else "control, its next node crashed while idle:",
        f"expected little read again; got {megabytes} of 100 MB, and a new entry after {delay} ms",
    )
    c.close(), r.close()
    return delay == "never" or megabytes > 50


case(lambda: could_not_run("the control read it all") if trial(False) else trial(True))
