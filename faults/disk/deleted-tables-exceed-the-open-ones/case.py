import resource
import time

from rig import Clients, Rig, case, could_not_run, open_files


def loses(descriptors):
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptors, descriptors))  # The nodes inherit it.
    r = Rig(3)
    c = Clients(r, "256m")
    assert c("fill", "old", 200, 1_000_000) == ["200"]
    (digest,) = c("publish", "pay", "r", 1, 100)
    assert all(digest in c("fetch", "pay", digest, 60_000, at=[slot]) for slot in r.members)
    r.settle(*r.members)
    for slot in r.members:
        held, tables = set(open_files(r.nodes[slot].pid)), list(r.data(slot).glob("store/*.sst"))
        print(f"ulimit -n {descriptors}: {sum(str(t) in held for t in tables)} of {len(tables)} tables are open")
        for table in tables:
            table.unlink(missing_ok=True)
    time.sleep(3)
    print(*(r.get(slot, "/ready", 10) for slot in r.members), sep="\n")
    deadline = time.time() + 240
    for slot in r.members:
        r.kill(slot)
        r.start(slot)
        while not r.is_ready(slot, confirmed=True):
            r.supervise()
            if all("waiting for an operator" in r.get(each, "/ready")[1] for each in r.members):
                print("expected the entry kept; got three empty nodes that wait for --accept-loss")
                print(*(line for n in r.members for line in r.log(n).splitlines() if "stopping" in line), sep="\n")
                return True
            if time.time() > deadline:
                could_not_run("neither ready nor lost:", r.get(slot, "/ready"))
            time.sleep(0.2)
    kept = digest in c("fetch", "pay", digest, 30_000)
    print("expected the entry kept; got", kept)
    c.close(), r.close()
    return not kept


case(lambda: could_not_run("the control failed") if loses(4096) else loses(384))
