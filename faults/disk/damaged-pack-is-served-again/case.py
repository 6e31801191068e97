import contextlib
import glob
import os
import sys

from rig import Rig, broken

r = Rig(sys.argv[1], nodes=1)
r.up()
r.seed(1, "pay-1", "--batch")
r.stop(0)
r.up()  # Its next pack has all entries.


def flip_in_packs():
    """Those files are on the node's disk, but have no names."""
    flips = 0
    for path in glob.glob(f"/proc/{r.nodes[0].pid}/fd/*"):
        with contextlib.suppress(FileNotFoundError):
            if os.readlink(path).startswith(r.data(0) + "/pack") and (at := os.path.getsize(path) // 2):
                with open(path, "r+b") as file:
                    flips += os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, at)[0] ^ 1]), at)
    return flips


installed = r.instance(1, 4000)["installed_from_cache"]
print(f"control, a whole pack: an instance installs {installed} entries")
installed or broken("the control failed")
flip_in_packs() or broken("the node has no pack")
print("expected: the node makes the pack anew, or is not ready")
for _ in range(5):
    stats, ready = r.instance(1, 12_000), r.get(0, "/ready")
    print(f"got:      {stats['installed_from_cache']} entries, and /ready says {ready}")
    if stats["installed_from_cache"] or ready[0] != 200:
        sys.exit(0)
print(stats["said"], r.log("node0"), sep="\n")
sys.exit(1)
