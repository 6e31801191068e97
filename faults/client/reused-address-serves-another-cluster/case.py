import time

from rig import Engine, cluster, end, local, main, must, need, node, ready


def starts(cache, count):
    """Returns the programs that have a pack which passes for whole, and lacks the saved entry."""
    misled = []
    for _ in range(count):
        engine = Engine(cache).booted()
        time.sleep(0.3)
        if engine.stat("entries_received") == 0 and engine.stat("pack_partial") == 0:
            misled.append(engine)
        else:
            engine.close()
    return misled


def case():
    old, other = local(0, 1, 2), local(2, 4, 5)
    nodes = cluster(old)
    seeder = Engine(old).booted()
    seeder("get query shared")
    need(seeder("save 20000") == "saved", "the seeder saved nothing")
    node(local(3), local(0, 1, 2, 3))
    must("members", "add", "--cache", old, local(3))
    must("members", "remove", "--cache", old, local(2))
    end(nodes[2])
    control = len(starts(old, 12))
    print(
        f"control, with nothing at the removed address: expected 0 of 12 starts with a whole but empty pack; got {control}"
    )
    need(control == 0, "the control failed")
    for address in other.split(","):
        node(address, other, data="other" + address[-5:])
    ready(other)
    misled = starts(old, 18)
    print(f"with another cluster there: expected 0 of 18; got {len(misled)}")
    seeder("get later shared")
    need(seeder("save 20000") == "saved", "the seeder saved nothing more")
    time.sleep(10)
    deaf = sum(engine.stat("entries_received") == 0 and engine.stat("cache_reachable") == 1 for engine in misled)
    print(
        f"10 s after a further save, {deaf} of them have no entry and call the cache reachable; they said {set(e.said() for e in misled)}"
    )
    return not misled


main(case)
