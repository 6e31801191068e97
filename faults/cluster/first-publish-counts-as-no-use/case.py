from rig import Clients, Rig, case, could_not_run, fingerprint


def keeps_the_newer(r, c, title, sync_ms):
    builds = f"old{sync_ms}", f"new{sync_ms}"
    for _ in range(2):
        assert c("publish", builds[0], "*", 1, 100)
    r.disk(0, sync_ms=sync_ms)
    for _ in range(1 if sync_ms else 2):
        assert c("publish", builds[1], "*", 1, 100)
    r.disk(0)
    said = r.admin("retire", "--one-service", "--keep-last", 1, "--dry-run").stdout
    dropped = [build for build in builds if fingerprint(build) in said]
    print(f"{title}: expected --keep-last 1 to drop {builds[0]}, got {dropped}")
    return dropped == [builds[0]]


def main():
    r = Rig(1, disks=True)
    c = Clients(r, "128m")
    if not keeps_the_newer(r, c, "control, two publishes", 0):
        could_not_run("the control failed")
    return not keeps_the_newer(r, c, "one publish, whose sync takes 1.5 s", 1500)


case(main)
