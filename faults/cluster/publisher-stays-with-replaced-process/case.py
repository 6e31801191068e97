import subprocess
import time
from pathlib import Path

from rig import JAVA, NEAR, TWIN, Rig, case, could_not_run, spawn


def publisher(r):
    source = Path(__file__).with_name("Steady.java")
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True, "bufsize": 1}
    process = spawn(JAVA, "-Xmx128m", "-cp", r.jar, source, r.cache(), r.key, **pipes)

    def publish(ms):
        print(ms, file=process.stdin)
        return process.stdout.readline().strip()

    return publish


def trial(is_cut_off):
    r = Rig(3, proxies=True)
    running = publisher(r)
    if [running(20_000) for _ in range(3)] != ["SAVED"] * 3:
        could_not_run("a healthy cluster saved nothing")

    # Member 2 loses its way to its peers, and is replaced by steps 1 and 2 of the runbook.
    for peer in 0, 1:
        r.routes[2, peer].up.set(cut=is_cut_off)
        r.routes[peer, 2].point_at(r.ports[TWIN])
    r.routes[NEAR, 2].target = r.ports[TWIN]  # As with a name: open connections stay.
    r.start(TWIN, member=2)
    r.ready(0, 1, TWIN)
    time.sleep(3)
    if running(20_000) != "SAVED":
        could_not_run("nothing was saved after the replacement")

    r.kill(0)
    got, fresh = running(20_000), publisher(r)(20_000)
    print("the old process is cut off from its peers:" if is_cut_off else "control, the old process hears its peers:")
    print("  /ready of member 1 and of the new member 2:", r.get(1, "/ready")[0], r.get(TWIN, "/ready")[0])
    print(f"  a new publisher: {fresh}; the running one, within 20 s: expected SAVED, got {got}")
    if fresh != "SAVED":
        could_not_run("there is no majority")
    r.kill(2)
    print("  once the old process is stopped:", running(20_000))
    r.close()
    return got != "SAVED"


def main():
    if trial(False):
        could_not_run("the control failed")
    return trial(True)


case(main)
