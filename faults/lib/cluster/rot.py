"""A cluster with tables that nobody reads, and changed bits in them."""
import json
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


def flip(r, slot):
    """On each node in another entry of the old build."""
    table = max(r.data(slot).glob("store/*.sst"), key=lambda each: each.stat().st_size)
    with open(table, "r+b") as file:
        file.seek(at := int(table.stat().st_size * (0.3 + 0.4 * slot)))
        byte = file.read(1)[0]
        file.seek(at)
        file.write(bytes([byte ^ 1]))


def entries(r):
    return sum(build["entries"] for build in json.loads(r.admin("status", "--json").stdout)["builds"])
