import time

from rig import Clients, Rig, case, could_not_run, open_files


def tables(r, slot):
    return list((r.data(slot) / "store").glob("*.sst"))


def loses(title, has_restarted):
    r = Rig(3)
    c = Clients(r, "256m")
    assert c("fill", "old", 200, 1_000_000) == ["200"]
    # A start builds the packs of the four latest builds, which opens their tables.
    saved = {build: c("publish", build, "r", 1, 100)[0] for build in ("v1", "v2", "v3", "v4")}
    for slot in r.members:
        assert saved["v4"] in c("fetch", "v4", saved["v4"], 60_000, at=[slot])
    for slot in r.members * has_restarted:  # As in an upgrade.
        r.kill(slot)
        r.restart(slot)
    r.settle(*r.members)
    for slot in r.members:
        held, found = set(open_files(r.nodes[slot].pid)), tables(r, slot)
        print(f"{title}: node {slot} has {len(found)} tables, {sum(str(t) in held for t in found)} of them open")
        for table in found:
            table.unlink(missing_ok=True)
    time.sleep(3)
    said = [r.get(slot, "/ready", 10)[1] for slot in r.members]
    if not all("restart such nodes one at a time" in words for words in said):
        print(f"{title}: expected every node to ask for a restart in turn within 3 s; got {said}")
        return True

    for slot in r.members:
        r.kill(slot)
        r.start(slot)
        deadline = time.time() + 180
        while not r.is_ready(slot, confirmed=True):
            r.supervise()
            if all("waiting for an operator" in r.get(each, "/ready")[1] for each in r.members):
                print(f"{title}: expected 4 entries kept; got three empty nodes that wait for --accept-loss")
                print(
                    *(line for each in r.members for line in r.log(each).splitlines() if "stopping" in line), sep="\n"
                )
                return True
            if time.time() > deadline:
                could_not_run("neither ready nor lost:", r.get(slot, "/ready"))
            time.sleep(0.2)
    kept = sum(digest in c("fetch", build, digest, 30_000) for build, digest in saved.items())
    print(f"{title}: expected 4 entries kept; got {kept}")
    c.close(), r.close()
    return kept != 4


def main():
    if loses("control, never restarted", False):
        could_not_run("the control failed")
    return loses("restarted once before", True)


case(main)
