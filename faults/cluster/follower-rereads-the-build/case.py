import re
import shutil
import signal
import time

from rig import Clients, Rig, case, could_not_run


def trial(replace):
    r = Rig(3)
    c = Clients(r, "768m")
    assert c("fill", "pay", 10000, 20_000) == ["10000"]
    r.kill(1)
    c("watch", "f", "pay", at=[0, 1])
    assert c("booted", "f", 60_000) == ["true"]
    assert c("delays", "f", 10_000, *c("publish", "pay", "fed", 1, 100)) != ["never"]
    if replace:
        shutil.rmtree(r.data(1))
    c.process.send_signal(signal.SIGSTOP)  # As in a long poll, the follower gets no newer position.
    r.restart(1)
    r.kill(0)
    c.process.send_signal(signal.SIGCONT)
    (digest,) = c("publish", "pay", "new", 1, 100)
    (delay,) = c("delays", "f", 30_000, digest)
    time.sleep(4)
    megabytes = int(re.search(r"feedBytes=(\d+)", " ".join(c("counters", "f")))[1]) // 10**6
    print(
        "its next node was replaced:" if replace else "control, its next node was restarted:",
        f"expected the entry within 2000 ms and little read again; got {delay} ms, and {megabytes} of 200 MB",
    )
    c.close(), r.close()
    return delay == "never" or int(delay) > 2000 or megabytes > 100


case(lambda: could_not_run("the control was late") if trial(False) else trial(True))
