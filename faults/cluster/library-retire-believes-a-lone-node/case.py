from rig import Clients, Rig, case
from scenes import leave_only_a_replacement


def trial(r, c, alone):
    """Replaces node 2, and retires while the other two are down. Returns whether a retired entry is served."""
    build, digest = leave_only_a_replacement(r, c, alone)
    outcome = c("retire", build)
    r.wipe(2)
    r.restart(0, 1, 2)
    served = digest in c("fetch", build, "bad", 10_000)
    print("  CacheAdmin.retire gives:", *outcome)
    print("  the entry is served afterwards:", served)
    return outcome != ["failed"] and served


def main():
    r = Rig(3)
    c = Clients(r, "200m")
    print("control, with all three in --peers:")
    assert not trial(r, c, False)
    print("with only itself in --peers; expected: retire fails, or the entry is gone")
    return trial(r, c, True)


case(main)
