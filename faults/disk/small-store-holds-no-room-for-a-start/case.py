import shutil
import subprocess
import time

from rig import Clients, Rig, case, could_not_run


def starts(r, free_mb):
    """Another program fills the disk, which also has the temporary folder."""
    r.kill(0)
    size = shutil.disk_usage(r.data(0)).used + (free_mb << 20)
    subprocess.run(["mount", "-o", f"remount,size={size}", r.data(0)], check=True)
    r.java_options = f"-Djava.io.tmpdir={r.data(0)}"
    r.start(0)
    deadline = time.time() + 90
    while r.nodes[0].poll() is None and r.get(0, "/live")[0] != 200:
        assert time.time() < deadline, "the node neither starts nor exits"
        time.sleep(0.1)
    started = r.nodes[0].poll() is None
    print(f"with {free_mb} MiB free: expected a start, got", "one" if started else r.log(0).splitlines()[-1])
    return started


def main():
    r = Rig(1, start=False)
    r.small_disk(0, 8000)
    r.restart(0)
    assert Clients(r, "128m")("publish", "pay", "r", 1, 100)
    if not starts(r, 7000):
        could_not_run("the control did not start")
    deadline = time.time() + 30
    while (r.data(0) / "ballast").stat().st_size < 21 << 20 and time.time() < deadline:
        time.sleep(0.2)
    return not starts(r, 4)


case(main)
