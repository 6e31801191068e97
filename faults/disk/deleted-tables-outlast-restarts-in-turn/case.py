import time

from rig import Clients, Rig, case, could_not_run


def main():
    r = Rig(3)
    c = Clients(r, "128m")
    (digest,) = c("publish", "pay", "r", 1, 100, 30_000)
    for slot in r.members:
        assert digest in c("fetch", "pay", digest, 30_000, at=[slot])
    r.kill(*r.members)
    r.restart(*r.members)  # Each now has one table, and nothing to compact.
    tables = [table for slot in r.members for table in (r.data(slot) / "store").glob("*.sst")]
    if len(tables) != 3:
        could_not_run("expected three tables:", tables)
    for table in tables:
        table.unlink()

    deadline = time.time() + 40
    while not (says_so := all("lacking files" in r.get(slot, "/ready")[1] for slot in r.members)):
        if time.time() > deadline:
            break
        time.sleep(0.1)
    print("expected each node to say that it lacks files; got", says_so)
    for slot in r.members:
        r.kill(slot)
        r.restart(slot)
    r.ready(*r.members)
    kept = sum(digest in c("fetch", "pay", digest, 30_000, at=[slot]) for slot in r.members)
    saved = len(c("publish", "pay", "later", 1, 100, 30_000))
    print(f"after restarts in turn: expected the entry on 3 nodes, and 1 new save; got {kept} and {saved}")
    return not says_so or kept != 3 or saved != 1


case(main)
