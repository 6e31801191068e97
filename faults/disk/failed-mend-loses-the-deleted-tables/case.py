import time

from rig import case, could_not_run
from rot import entries, filled_cluster


def delete(r, pattern):
    for slot in r.members:
        for file in r.data(slot).glob(f"store/{pattern}"):
            file.unlink(missing_ok=True)


def recovers(title, seconds):
    r, c = filled_cluster()
    assert c("fill", "recent", 15, 1_000_000) == ["15"]
    time.sleep(2)
    delete(r, "*.sst"), delete(r, "*.log")
    end = time.time() + seconds
    while time.time() < end:
        delete(r, "*.sst")
        time.sleep(0.005)
    end = time.time() + 70
    while time.time() < end and any("lacking files" not in r.get(slot, "/ready")[1] for slot in r.running()):
        time.sleep(0.5)
    print(f"{title}: expected 3 nodes that say 'lacking files'; {len(r.running())} still run")
    if len(r.running()) == 3:
        for slot in r.members:
            r.kill(slot), r.restart(slot)
    else:
        print(" ", r.log(0).splitlines()[-1])
        r.kill(*r.members)
        r.start(*r.members, flags=["--accept-loss"])
        r.ready(*r.members)
    left = entries(r)
    print(f"  expected 235 entries; got {left}")
    c.close(), r.close()
    return left == 235


def main():
    if not recovers("control, tables and logs are deleted once", 0):
        could_not_run("the control failed")
    return not recovers("they are deleted for a second", 1)


case(main)
