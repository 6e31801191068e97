import time

from rig import FAR, Clients, Rig, case, could_not_run


def boot(r, c, name, outage):
    """Seconds from when all nodes can be reached until the pack is read. The thin node is back first."""
    r.shape(r.members, [FAR], both=False, cut=True)
    c("watch", name, "b", group=FAR)
    time.sleep(outage)
    r.shape([0], [FAR], both=False, rate=20_000)
    time.sleep(0.1)
    r.shape([1, 2], [FAR], both=False)
    began = time.time()
    c("booted", name, 20_000)
    took = time.time() - began
    if c("count", name) != ["500"]:
        could_not_run("the pack was not whole")
    c("unwatch", name)
    return round(took, 1)


def main():
    r = Rig(3, proxies=True)
    c = Clients(r, "128m")
    c("publish", "b", "*", 500, 1000)
    time.sleep(1)
    boot(r, c, "warm-up", 0.3)
    control = [boot(r, c, f"control{i}", 0.3) for i in range(3)]
    got = [boot(r, c, f"late{i}", 2) for i in range(3)]
    print("seconds until a pack of 0.6 MB is read, with two healthy nodes and one at 20 kB/s")
    print("control, after an outage of 0.3 s:", control)
    print("after an outage of 2 s: expected under 2, got", got)
    if sorted(control)[1] > 2:
        could_not_run("the control was late")
    return sorted(got)[1] > 2


case(main)
