import contextlib
import itertools
import subprocess
import time

from rig import Clients, Rig, case, could_not_run, fingerprint


def use_up_inodes(folder):
    (folder / "other").mkdir()
    with contextlib.suppress(OSError):
        for number in itertools.count():
            (folder / "other" / str(number)).touch()


def trial(r, c, build, digest):
    """Retires a build under a supervisor. Returns whether no node stopped, and another build is still served."""
    done = r.admin("retire", fingerprint(build))
    print("  retire:", done.returncode, (done.stdout + done.stderr).strip())
    exits, end = 0, time.time() + 12
    while time.time() < end:
        c("publish", "live", "*", 1, 100, 500)
        exits += r.supervise()
        time.sleep(0.3)
    served = digest in c("fetch", "live", digest, 5_000)
    print(f"  expected: 0 exits, and a saved entry is served; got: {exits} exits, served {served}")
    return served and not exits


def main():
    r = Rig(3, start=False)
    for slot in r.members:
        r.small_disk(slot, 2000)
        subprocess.run(["mount", "-o", "remount,nr_inodes=200", r.data(slot)], check=True)
    r.restart(*r.members)
    c = Clients(r, "128m")
    (digest,) = c("publish", "live", "r", 1, 100)
    assert c("fill", "first", 100, 10_000) == ["100"]
    print("control, with free inodes:")
    if not trial(r, c, "first", digest):
        could_not_run("the control failed")

    assert c("fill", "second", 200, 200_000) == ["200"]
    time.sleep(2)
    for slot in r.members:
        use_up_inodes(r.data(slot))
    assert c("publish", "new", "r", 1, 100) and digest in c("fetch", "live", digest, 5_000)
    c("watch", "instance", "new")
    end = time.time() + 20
    while "retire a build" not in r.log(0) and time.time() < end:
        time.sleep(0.1)
    c("unwatch", "instance")
    print(f"with no free inode and {r.free_mb(0)} MB free, the nodes still save and fetch, and say:")
    print(" ", r.log(0).splitlines()[-1])
    right = trial(r, c, "second", digest)
    print(*r.log(0).splitlines()[-3:], sep="\n")
    return not right


case(main)
