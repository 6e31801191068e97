import re
import signal
import time

from rig import Clients, Rig, case, could_not_run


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
    c("watch", "f", "pay", at=[0, 1])
    assert c("booted", "f", 60_000) == ["true"]
    assert c("delays", "f", 10_000, *c("publish", "pay", "fed", 1, 100)) != ["never"]
    c.process.send_signal(signal.SIGSTOP)  # As in a long poll, the follower gets no newer position.
    r.restart(1)
    r.kill(0)
    c.process.send_signal(signal.SIGCONT)
    (digest,) = c("publish", "pay", "new", 1, 100)
    (delay,) = c("delays", "f", 30_000, digest)
    time.sleep(4)
    megabytes = int(re.search(r"feedBytes=(\d+)", " ".join(c("counters", "f")))[1]) // 10**6
    print(
        "its next node crashed while busy:" if busy else "control, its next node crashed while idle:",
        f"expected little read again; got {megabytes} of 100 MB, and a new entry after {delay} ms",
    )
    c.close(), r.close()
    return delay == "never" or megabytes > 50


case(lambda: could_not_run("the control read it all") if trial(False) else trial(True))
