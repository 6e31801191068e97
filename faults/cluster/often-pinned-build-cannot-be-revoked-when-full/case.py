import time

from rig import Clients, Rig, case, could_not_run, fingerprint


def obeys(r, build):
    print(f"{build}: expected 0 from each command")
    statuses = []
    for command in ["revoke"], ["unpin"], ["retire"]:
        done = r.admin(*command, fingerprint(build))
        statuses.append(done.returncode)
        print(" ", *command, done.returncode, " ".join((done.stdout + done.stderr).split())[:240])
    return not any(statuses)


def main():
    r = Rig(3, disks=True)
    c = Clients(r, "256m", main="Notes")
    for build, times in ("control", 5), ("often-pinned", 513):
        assert c("fill", build, 20, 200_000) == ["20"]
        c("pins", build, times)
    for slot in r.members:
        r.disk(slot, free=48 << 20)
    time.sleep(1)
    if not obeys(r, "control"):
        could_not_run("the control failed")
    return not obeys(r, "often-pinned")


case(main)
