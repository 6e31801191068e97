import contextlib
import shutil
import subprocess
import time

from rig import Clients, Rig, case, could_not_run


def store_mb(r, slot):
    total = 0
    for file in (r.data(slot) / "store").iterdir():
        with contextlib.suppress(FileNotFoundError):
            total += file.stat().st_size
    return total >> 20


def main():
    r = Rig(3, start=False)
    for slot in r.members:
        r.small_disk(slot, 2000)
    r.restart(*r.members)
    c = Clients(r, "256m")

    def fill(prefix, builds):  # Of 5 MB each.
        for i in range(builds):
            assert c("fill", f"{prefix}{i}", 25, 200_000) == ["25"]

    fill("old", 20)
    r.kill(0)  # A restart gives back the room of the packs.
    r.restart(0)
    time.sleep(3)
    size = shutil.disk_usage(r.data(0)).used + (150 << 20)
    subprocess.run(["mount", "-o", f"remount,size={size}", r.data(0)], check=True)
    fill("new", 22)
    time.sleep(2)
    before, free = [store_mb(r, slot) for slot in (0, 1)], r.free_mb(0)

    retire = r.admin("retire", "--one-service", "--keep-last", 1)
    if retire.returncode or retire.stdout.count("retired") != 41:
        could_not_run(retire.stdout, retire.stderr)
    deadline = time.time() + 30
    while time.time() < deadline and max(store_mb(r, 0), store_mb(r, 1)) > 60:
        time.sleep(0.5)
    after = [store_mb(r, slot) for slot in (0, 1)]
    print("41 of 42 builds are retired, and 5 MB are left; expected a store of at most 60 MB within 30 s")
    print(f"  control, node 1 with room: {before[1]} MB before, {after[1]} MB after")
    print(f"  node 0 with {free} MB free:    {before[0]} MB before, {after[0]} MB after")
    return could_not_run("the control failed") if after[1] > 60 else after[0] > 60


case(main)
