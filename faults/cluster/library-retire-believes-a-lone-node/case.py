from rig import Clients, Rig, case


def trial(r, c, alone):
    """Replaces node 2, and retires while the other two are down. Returns whether a retired entry is served."""
    build, members = f"build{alone}", r.names
    (digest,) = c("publish", build, "bad", 1, 100)
    r.wipe(2)
    r.names = [members[2]] if alone else members
    r.start(2, member=0 if alone else 2)
    r.names = members
    r.ready(2)
    r.kill(0, 1)
    assert not c("publish", build, "*", 5, 100, 3000)  # A seeder is still at work.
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
