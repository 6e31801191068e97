import contextlib
import shutil
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from rig import Clients, Rig, case, could_not_run, fingerprint
from rot import ruin


def resize(r, size):
    subprocess.run(["mount", "-o", f"remount,size={size}", r.data(0)], check=True)


def tables(r):
    return set(r.data(0).glob("store/*.sst"))


def keeps_up(title, is_filled):
    r = Rig(1, start=False)
    r.small_disk(0, 1500)
    r.restart(0)
    c = Clients(r, "256m")
    for build, count in ("kept", 10), ("first", 30), ("second", 30):
        assert c("fill", build, count, 1_000_000) == [str(count)]
    r.kill(0), r.restart(0)
    assert c("fill", "kept", 15, 1_000_000) == ["15"]
    r.settle(0)
    resize(r, shutil.disk_usage(r.data(0)).used + (300 << 20))
    time.sleep(12)  # Until the node has dropped its packs.
    before, end = tables(r), time.time() + 20
    retire = ThreadPoolExecutor().submit(r.admin, "retire", fingerprint("first"))
    while not tables(r) - before:
        assert time.time() < end, "the retire wrote no table"
    r.send(signal.SIGSTOP, 0)  # Only so that the disk fills while that table is being written.
    if is_filled:
        time.sleep(0.1)
        resize(r, shutil.disk_usage(r.data(0)).used + (1 << 20))
    r.send(signal.SIGCONT, 0)
    time.sleep(3)
    resize(r, 1500 << 20)
    assert retire.result().returncode == 0
    time.sleep(1)
    r.supervise(), r.ready(0)  # A node may exit when a write fails.
    assert r.admin("retire", fingerprint("second")).returncode == 0
    time.sleep(8)
    megabytes = sum(table.stat().st_size for table in tables(r)) // 10**6
    print(f"{title}: expected at most 26 MB of tables after both retires; got {megabytes}, with {r.free_mb(0)} free")
    ruin(r, 0)
    with contextlib.suppress(subprocess.TimeoutExpired):
        r.nodes[0].wait(25)
    print(f"  expected exit 1 after two changed bits; got {r.nodes[0].poll()}, and /ready {r.get(0, '/ready')[0]}")
    is_right = megabytes <= 26 and r.nodes[0].poll() == 1
    c.close(), r.kill(0)
    return is_right


def main():
    if not keeps_up("control, the disk has room", False):
        could_not_run("the control failed")
    return not keeps_up("the disk is full for 3 s", True)


case(main)
