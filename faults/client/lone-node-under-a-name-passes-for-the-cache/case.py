import time

from rig import Engine, PORT, cluster, end, hosts, main, need, node, ready, within


def case():
    own = [f"127.0.0.{i}:{PORT}" for i in (1, 2, 3)]
    listed, named = ",".join(own), f"cache:{PORT}"
    names = hosts("hosts", *[f"127.0.0.{i} cache" for i in (1, 2, 3)])
    nodes = cluster(listed)
    seeder = Engine(named, names).booted()
    seeder("get early shared")
    need(seeder("save 20000") == "saved", "the seeder saved nothing")
    seeder.close()
    end(nodes[0])
    lone = node(own[0], own[0], data="lone")
    ready(own[0])

    def use(cache, key):
        engine = Engine(cache, names)
        within(10, lambda: engine.stat("pack_fetch_ms") > 0)
        time.sleep(2)
        is_misled = (
            engine.stat("pack_fetch_ms") > 0
            and engine.stat("pack_partial") == 0
            and engine("get early own").startswith("own")
        )
        engine(f"get {key} shared")
        saved = engine("save 10000")
        engine.close()
        return is_misled, saved

    got, control = use(named, "named"), use(listed, "listed")
    end(lone)
    node(own[0], listed, data="mended")
    ready(listed)
    reader = Engine(listed).booted()
    time.sleep(0.5)
    control, got = [
        (*seen, reader(f"get {key} own").startswith("shared")) for seen, key in ((control, "listed"), (got, "named"))
    ]
    print("expected: no whole pack lacks a saved entry, and what is saved outlives one node")
    print(
        "control, with three addresses: a whole pack lacks a saved entry %s; %s; there once the node is mended %s"
        % control
    )
    print(
        "got, with one name for them:   a whole pack lacks a saved entry %s; %s; there once the node is mended %s" % got
    )
    need(control == (False, "saved", True), "the control failed")
    return not got[0] and got[1:] != ("saved", False)


main(case)
