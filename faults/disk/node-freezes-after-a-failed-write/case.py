import errno
import time

from rig import Clients, Rig, case, could_not_run


def freezes(r, c, retires):
    """All disks fail under publishes. Slow syncs make the work after a retire long enough to hit."""
    c("fill", "old", 50, 10_000)
    logged = {slot: len(r.log(slot)) for slot in r.members}
    if retires:
        for slot in r.members:
            r.disk(slot, sync_ms=100)
        assert c("retire", "old") != ["failed"]
    for slot in r.members:
        r.disk(slot, sync_errno=errno.EIO, write_errno=errno.EIO)
    deadline = time.time() + 15
    while time.time() < deadline and any(r.nodes[slot].poll() is None for slot in r.members):
        time.sleep(0.1)
    # Once the others have gone, the last node may have nothing more to write.
    idle = [
        slot for slot in r.members if r.nodes[slot].poll() is None and "stopping" not in r.log(slot)[logged[slot] :]
    ]
    statuses = [
        "no failure" if slot in idle and r.get(slot, "/live", 5)[0] else r.nodes[slot].poll() for slot in r.members
    ]
    print("expected: statuses [1, 1, 1] within 15 s; got:", statuses, flush=True)
    for slot in r.members:
        if statuses[slot] is None:
            print(
                f"  node {slot}: /live gives {r.get(slot, '/live')}, and its log ends:",
                r.log(slot).splitlines()[-1][:110],
            )
        r.disk(slot)
    r.kill(*r.members)
    r.restart(*r.members)
    return any(status not in (1, "no failure") for status in statuses)


def main():
    r = Rig(3, disks=True)
    c = Clients(r, "256m")
    for _ in range(4):
        c("publishing", "blue")
    print("== control: no retire")
    if freezes(r, c, retires=False):
        could_not_run("the control failed")
    print("== the disks fail just after a retire")
    return any(freezes(r, c, retires=True) for _ in range(8))


case(main)
