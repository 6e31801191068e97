import time

from rig import Engine, Link, builds, hidden_cluster, local, main, need, tool


def case():
    cache, proxy = local(0), local(1)
    hidden_cluster(cache)
    link = Link(proxy, cache)
    seeder = Engine(cache).booted()
    seeder("get key bad")
    need(seeder("save 20000") == "saved", "nothing was saved")
    seeder.close()
    build = builds(cache)[0]["fingerprint"]

    def passes(title, delay):
        link.delay = delay
        engine = Engine(proxy)
        engine.stat("pack_fetch_ms")
        time.sleep(2)
        engine.close()
        status, said = tool("revoke", "--timeout", "5s", "--cache", cache, build)
        print(f"== {title}\nexpected: status 0\ngot:      status {status}; {said}")
        tool("revoke", "--lift", "--cache", cache, build)
        return status == 0

    need(passes("control: it exits after its first answer", 0), "the control failed")
    return passes("it exits before", 5)


main(case)
