import time

from rig import Engine, Link, builds, hidden_cluster, local, main, must, need, tool


def case():
    cache, proxy = local(0), local(1)
    hidden_cluster(cache)
    link = Link(proxy, cache)
    seeder = Engine(cache).booted()
    seeder("get key shared")
    need(seeder("save 20000") == "saved", "nothing was saved")
    seeder.close()
    build = builds(cache)[0]["fingerprint"]

    def passes(title):
        time.sleep(4)
        status, said = tool("revoke", "--timeout", "12s", "--cache", cache, build)
        print(f"== {title}\nexpected: status 0\ngot:      status {status}; {said}")
        must("revoke", "--lift", "--cache", cache, build)
        return status == 0

    Engine(proxy).booted().close()
    need(passes("it exits after its first answer"), "the control failed")
    link.delay = 5
    job = Engine(proxy)
    need(job("get key local") == "local, compiled", "it had an answer")
    time.sleep(2)
    job.close()
    return passes("it exits before its first answer")


main(case)
