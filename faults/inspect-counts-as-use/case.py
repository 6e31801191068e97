from rig import Clients, Rig, case, could_not_run, fingerprint


def main():
    r = Rig(1)
    c = Clients(r, "128m")
    for build in "old", "new":
        assert c("publish", build, "routine", 1, 100)

    def keeps_the_newer(title):
        said = r.admin("retire", "--keep-last", 1, "--dry-run").stdout
        dropped = [build for build in ("old", "new") if fingerprint(build) in said]
        print(f"{title}: expected --keep-last 1 to drop ['old'], got {dropped}")
        return dropped == ["old"]

    if not keeps_the_newer("control"):
        could_not_run("the control failed")
    # With no routine of that name, it fetches first and then reads the pack.
    said = r.admin("inspect", "--build", fingerprint("old"), "no-such-routine").stderr
    assert "the cache has no entry for" in said, said
    return not keeps_the_newer("after an inspect of the old build")


case(main)
