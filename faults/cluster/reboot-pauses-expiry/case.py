import os
import signal
import tempfile
import time

from rig import WORK, Clients, Rig, case, could_not_run, fingerprint


def new_machine():
    """Nodes that start from now on find nothing in memory that earlier ones left."""
    os.environ["RUNTIME_DIRECTORY"] = tempfile.mkdtemp(dir=WORK)


def is_listed_after_restarts(r, unused_since, prepare):
    for node in r.members:
        r.kill(node, how=signal.SIGTERM)
        prepare()
        r.start(node)
        r.ready(*r.members)
    retire = r.admin("retire", "--dry-run", "--unused-for", f"{int(time.time() - unused_since)}s")
    print(f"  expected {fingerprint('idle')[:8]} to be listed; got {retire.stdout.strip()} {retire.stderr.strip()}")
    return fingerprint("idle") in retire.stdout


def is_empty_soon(folder):
    deadline = time.time() + 60
    while os.listdir(folder) and time.time() < deadline:
        time.sleep(0.1)
    return not os.listdir(folder)


def main():
    new_machine()
    r = Rig(3)
    c = Clients(r, "128m")
    assert c("publish", "idle", "r", 1, 100)
    c.close()
    time.sleep(12)
    unused_since = time.time()
    time.sleep(2)
    print("control: the machine stays up")
    if not is_listed_after_restarts(r, unused_since, lambda: None):
        could_not_run("the control failed")
    print("each node comes back on a new machine")
    is_listed = is_listed_after_restarts(r, unused_since, new_machine)
    memory = os.environ["RUNTIME_DIRECTORY"]
    is_tidy = is_empty_soon(memory)
    r.kill(*r.members, how=signal.SIGTERM)
    print("expected the nodes to leave nothing in memory; got", os.listdir(memory))
    return not is_listed or not is_tidy or bool(os.listdir(memory))


case(main)
