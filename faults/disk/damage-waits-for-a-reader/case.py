import contextlib
import subprocess

from rig import case
from rot import entries, filled_cluster, ruin


def main():
    r, _ = filled_cluster()
    for slot in 0, 1:
        ruin(r, slot)
        with contextlib.suppress(subprocess.TimeoutExpired):
            r.nodes[slot].wait(30)
        statuses = [r.nodes[each].poll() for each in r.members]
        print(f"two bits on node {slot}: expected that it alone exits, with 1; got {statuses}")
        if statuses != [1 if each == slot else None for each in r.members]:
            return True
        r.restart(slot)
        assert (r.data(slot) / "damaged").exists()
    r.wipe(2)
    r.restart(2)
    print(f"node 2 is replaced: expected 220 entries; got {entries(r)}")
    return entries(r) != 220


case(main)
