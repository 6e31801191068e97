"""A cluster with tables that nobody reads, and changed bits in them."""
import contextlib
import json
import shutil
import signal
import subprocess
import time

from rig import Clients, Rig, fingerprint


def filled_cluster():
    """It has 220 entries."""
    r = Rig(3)
    c = Clients(r, "256m")
    assert c("fill", "old", 200, 20_000) == ["200"] and c("publish", "older", "r", 1, 100)
    saved = c("publish", "pay", "*", 20, 100)
    for slot in r.members:
        assert saved[-1] in c("fetch", "pay", saved[-1], 30_000, at=[slot])
    time.sleep(2)
    assert r.admin("retire", fingerprint("older")).returncode == 0  # Each node then writes a table.
    r.settle(*r.members)
    return r, c


def largest(r, slot, pattern):
    return max(r.data(slot).glob(f"store/{pattern}"), key=lambda each: each.stat().st_size)


def flip_at(path, at):
    with open(path, "r+b") as file:
        file.seek(at)
        byte = file.read(1)[0]
        file.seek(at)
        file.write(bytes([byte ^ 1]))


def flip(r, slot):
    """On each node in another entry of the old build."""
    table = largest(r, slot, "*.sst")
    flip_at(table, int(table.stat().st_size * (0.3 + 0.4 * slot)))


def ruin(r, slot):
    """Two bits in pages that share their parity, so that the node cannot mend the table."""
    table = largest(r, slot, "*.sst")
    r.send(signal.SIGSTOP, slot)
    for at in 0, 64 << 10:
        flip_at(table, table.stat().st_size // 3 + at)
    r.send(signal.SIGCONT, slot)


def entries(r):
    return sum(build["entries"] for build in json.loads(r.admin("status", "--json").stdout)["builds"])


def keeps_later_saves(title, harm):
    """Node 0 is harmed, and has time to notice. Later it saves entries with node 1, which then loses its disk."""
    r, c = filled_cluster()
    assert c("fill", "recent", 20, 20_000) == ["20"] and c("publish", "pay", "*", 1, 100)
    time.sleep(1)
    harm(r)
    with contextlib.suppress(subprocess.TimeoutExpired):
        r.nodes[0].wait(12)  # A round of its search takes 2 s.
    print(f"{title}: node 0 has exit status {r.nodes[0].poll()}, and has mended: {'mending' in r.log(0)}")
    r.supervise()
    r.ready(*r.members)
    r.kill(2)
    saved = c("publish", "later", "*", 20, 100)
    assert len(saved) == 20
    r.kill(0, 1)
    shutil.rmtree(r.data(1))
    r.start(*r.members, flags=["--accept-loss"])  # Without it, two emptied nodes would never answer.
    r.ready(*r.members)
    answers = {digest: c("fetch", "later", digest, 10_000) for digest in saved}
    assert all(answer[0] == "whole" for answer in answers.values())
    kept = sum(digest in answer for digest, answer in answers.items())
    print(f"  expected all 20 entries that were saved after that; got {kept}")
    c.close(), r.close()
    return kept == 20
