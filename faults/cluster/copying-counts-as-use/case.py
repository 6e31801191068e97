import time

from rig import Clients, Rig, case, could_not_run, fingerprint


def main():
    r = Rig(3)
    Clients(r, "128m")("publish", "old", "r", 1, 100)
    time.sleep(32)

    def listed(*more):
        return fingerprint("old") in r.admin("retire", "--unused-for", "30s", "--dry-run", *more).stdout

    if not listed():
        could_not_run("the control, with no node replaced, does not list the build")
    r.wipe(2)
    r.restart(2)
    # Nobody can tell what the old node had seen: see last-use-is-lost and use-after-a-hand-over-is-lost.
    still = listed("--ignore-lost-uses")
    print("control: listed as unused for 30 s\nafter a node was replaced, by the known uses: expected True, got", still)
    time.sleep(31)
    print("30 s later, with no option: expected True, got", later := listed())
    return not (still and later)


case(main)
