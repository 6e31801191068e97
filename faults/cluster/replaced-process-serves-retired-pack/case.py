from rig import FAR, NEAR, TWIN, Clients, Rig, case, could_not_run, fingerprint


def boot(c, name):
    """How many entries an instance gets from the old process. One that refuses gives none."""
    c("watch", name, "bad", group=FAR, at=[2])
    c("booted", name, 5_000)
    count = int(c("count", name)[0])
    c("unwatch", name)
    return count


def main():
    r = Rig(3, proxies=True)
    c = Clients(r, "128m")
    last = c("publish", "bad", "*", 20, 100)[-1]
    assert last in c("fetch", "bad", last, 30_000, at=[2])
    assert any(boot(c, f"before{i}") > 0 for i in range(100))  # A pack may be a moment old.

    for peer in 0, 1:
        r.routes[2, peer].up.set(cut=True)
    r.start(TWIN, member=2)
    for source in 0, 1, NEAR:
        r.routes[source, 2].point_at(r.ports[TWIN])
    r.ready(0, 1, TWIN)
    retire = r.admin("retire", fingerprint("bad"))
    assert retire.returncode == 0, retire.stderr
    got = boot(c, "cut-off")
    print(f"a boot at the replaced process after the retire: expected no entry, got {got}")

    r.heal()
    if all(boot(c, f"healed{i}") > 0 for i in range(300)):
        could_not_run("it goes on when it is in touch")
    print("control, once it hears from a peer: no entry")
    return got > 0


case(main)
