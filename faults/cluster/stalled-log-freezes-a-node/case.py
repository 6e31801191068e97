import contextlib
import os
import shutil
import subprocess
import time

from rig import Clients, Rig, case, could_not_run, spawn


def start_on_a_pipe(r, slot):
    out, into = os.pipe()
    words = "--listen", r.names[slot], "--peers", ",".join(r.names), "--data", r.data(slot), "--key-file", r.key
    env = os.environ | {"FLEETWARM_JAVA_OPTS": "-Djava.io.tmpdir=."}
    r.nodes[slot] = spawn(r.cli, "node", *words, cwd=r.work, env=env, stdout=subprocess.DEVNULL, stderr=into)
    return out, into


def fill(into):
    """As earlier lines do once the reader has stopped. The node's own end stays blocking."""
    other = os.open(f"/proc/self/fd/{into}", os.O_WRONLY | os.O_NONBLOCK)
    with contextlib.suppress(BlockingIOError):
        while True:
            os.write(other, b"\n")


def is_wrong(title, stalls):
    r = Rig(3, start=False)
    pipes = [start_on_a_pipe(r, slot) for slot in r.members]
    r.ready(*r.members)
    c = Clients(r, "128m")
    assert c("publish", "pay", "r", 1, 100)
    time.sleep(1)
    if stalls:
        fill(pipes[0][1])
    r.kill(2)
    time.sleep(8)
    saved = len(c("publish", "pay", "later", 1, 100, 10_000))
    print(
        f"{title}\n  node 2 dies: expected a save; got {saved}; node 0 says",
        r.get(0, "/live"),
        r.get(0, "/ready"),
        "node 1",
        r.get(1, "/ready"),
    )
    shutil.rmtree(r.data(0) / "store")
    with contextlib.suppress(subprocess.TimeoutExpired):
        r.nodes[0].wait(15)
    status = r.nodes[0].poll()
    print(f"  node 0's store is deleted: expected exit 1; got {status}; it says", r.get(0, "/live"), r.get(0, "/ready"))
    c.close(), r.close()
    return not saved or status != 1


def main():
    if is_wrong("control, the pipe has room", False):
        could_not_run("the control failed")
    return is_wrong("the pipe of node 0 is full", True)


case(main)
