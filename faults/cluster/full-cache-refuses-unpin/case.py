import shutil
import subprocess
import time

from rig import Clients, Rig, case, could_not_run, fingerprint


def leave_free(r, megabytes):
    """As if another program had filled the rest of each disk."""
    for slot in r.members:
        size = shutil.disk_usage(r.data(slot)).used + (megabytes << 20)
        subprocess.run(["mount", "-o", f"remount,size={size}", r.data(slot)], check=True)
    time.sleep(1)


def can_drop(r, build, megabytes):
    leave_free(r, megabytes)
    print(f"{megabytes} MiB free; expected 0 from both")
    for command in "unpin", "retire":
        done = r.admin(command, fingerprint(build))
        print(f"  {command}: {done.returncode}", (done.stdout + done.stderr).strip())
    return done.returncode == 0


def main():
    r = Rig(3, start=False)
    for slot in r.members:
        r.small_disk(slot, 1000)
    r.restart(*r.members)
    c = Clients(r, "256m")
    for build, count in ("control", 1), ("big", 300):
        assert c("fill", build, count, 200_000) == [str(count)]
        assert r.admin("pin", fingerprint(build)).returncode == 0
    r.kill(*r.members)  # A restart gives back the room of the packs.
    r.restart(*r.members)
    time.sleep(3)
    if not can_drop(r, "control", 300):
        could_not_run("the control failed")
    time.sleep(12)  # Until the nodes have dropped their packs.
    return not can_drop(r, "big", 48)


case(main)
