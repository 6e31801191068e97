import time

from rig import Clients, Rig, case, could_not_run


def starts(r, c, sync_ms):
    r.disk(0)
    assert c("publish", "pay", f"r{sync_ms}", 1, 100)
    r.kill(0)
    r.disk(0, sync_ms=sync_ms)
    r.start(0)
    end = time.time() + 300
    while r.nodes[0].poll() is None and not r.is_ready(0) and time.time() < end:
        time.sleep(0.5)
    print(f"syncs of {sync_ms} ms: expected a ready node; its log ends with: {r.log(0).splitlines()[-1]}")
    return r.is_ready(0)


def main():
    r = Rig(1, disks=True)
    c = Clients(r, "128m")
    if not starts(r, c, 500):
        could_not_run("the control failed")
    return not starts(r, c, 13_000)


case(main)
