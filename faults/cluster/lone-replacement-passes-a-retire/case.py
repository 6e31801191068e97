from rig import Clients, Rig, case, fingerprint
from scenes import leave_only_a_replacement


def trial(r, c, alone):
    """Replaces node 2, and retires while the other two are down. Returns whether a retired entry is served."""
    build, digest = leave_only_a_replacement(r, c, alone)
    retire = r.admin("retire", fingerprint(build))
    r.wipe(2)
    r.restart(0, 1, 2)
    served = digest in c("fetch", build, "bad", 10_000)
    print(f"  retire exits with {retire.returncode}: {(retire.stdout + retire.stderr).strip()[:200]}")
    print("  the entry is served afterwards:", served)
    return retire.returncode == 0 and served


def main():
    r = Rig(3)
    c = Clients(r, "200m")
    print("control, with all three in --peers:")
    assert not trial(r, c, False)
    print("with only itself in --peers; expected: retire fails, or the entry is gone")
    return trial(r, c, True)


case(main)
