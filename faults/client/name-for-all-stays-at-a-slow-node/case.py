import signal

from rig import Engine, Link, PORT, hosts, main, need, node, ready


def case():
    # Clients reach each node through a link of its own, at 127.0.0.N and one port.
    own = [f"127.0.0.{i + 1}:{PORT + 1 + i}" for i in range(3)]
    public = [f"127.0.0.{i + 1}:{PORT}" for i in range(3)]
    listed, named = ",".join(public), f"cache:{PORT}"
    links = [Link(public[i], own[i]) for i in range(3)]
    nodes = [node(own[i], listed, public[i]) for i in range(3)]
    ready(listed)
    seeder = Engine(listed).booted()
    seeder("many key 300 10000")
    need(seeder("save 30000") == "saved", "the seeder saved nothing")
    seeder.close()
    names = hosts("hosts", *[f"127.0.0.{i + 1} cache" for i in range(3)])

    def start(cache):
        engine = Engine(cache, names).booted(60)
        took = round(engine.stat("pack_fetch_ms"))
        engine.close()
        return took

    print("all nodes well, one name: ms until the pack of 3 MB:", [start(named) for _ in range(2)])
    is_right = True
    for fault, limit in ("sends 200 kB/s", 5000), ("is frozen", 2500):
        links[0].rate = 200_000 if limit == 5000 else 0
        if limit != 5000:
            nodes[0].send_signal(signal.SIGSTOP)
        control, got = [start(listed) for _ in range(6)], [start(named) for _ in range(2)]
        print(
            f"the first node {fault}: expected under {limit} ms; control, with three addresses: {control}; got, with one name: {got}"
        )
        need(max(control) < limit, "the control failed")
        is_right &= min(got) < limit
    return is_right


main(case)
