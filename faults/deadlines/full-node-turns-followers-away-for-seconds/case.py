import time

from rig import Clients, Rig, case

FOLLOWERS, ENTRIES = 450, 5


def worst_delay_ms(files):
    """One node stands for the survivors of a fault. With 512 files it keeps 112 clients, and takes 16 polls beside."""
    r = Rig(1, start=False)
    r.java_options = "-XX:TieredStopAtLevel=1"
    r.start(0, prefix=["prlimit", f"--nofile={files}:{files}"])
    r.ready(0)
    c = Clients(r, "512m")
    c("publish", "pay", "first", 1, 100)
    for i in range(FOLLOWERS):
        c("watch", i, "pay")
        c("booted", i, 30_000)
    digests = []
    for number in range(ENTRIES):
        digests += c("publish", "pay", f"r{number}", 1, 100)
        time.sleep(0.5)
    deadline, delays = time.time() + 30, []
    for i in range(FOLLOWERS):
        delays += c("delays", i, max(0, int(1000 * (deadline - time.time()))), *digests)
    c.close()
    r.close()
    return max(float("inf") if delay == "never" else int(delay) for delay in delays)


def main():
    print(f"control: with room for all, the last follower has an entry after {worst_delay_ms(4096)} ms")
    worst = worst_delay_ms(512)
    print(f"at a full node: expected 2,000 ms at most; got {worst}")
    return worst > 2_000


case(main)
