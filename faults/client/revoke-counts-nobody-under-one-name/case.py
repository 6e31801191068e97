from rig import PORT, Engine, builds, cluster, hosts, main, must, need, tool, with_options, within


def case():
    ips = ["127.0.0.2", "127.0.0.3", "127.0.0.4"]
    cache = ",".join(f"{ip}:{PORT}" for ip in ips)
    cluster(cache)
    env = with_options(hosts("hosts", *(f"{ip} cache.test" for ip in ips)))
    seeder = Engine(cache).booted()
    seeder("get key shared")
    need(seeder("save 20000") == "saved", "nothing was saved")
    seeder.close()
    build = builds(cache)[0]["fingerprint"]

    def revokes(given):
        engine = Engine(cache).booted()
        need(within(10, lambda: engine.stat("entries_received")), "the instance got no code")
        status, said = tool("revoke", "--cache", given, build, env=env)
        print(f"== --cache {given}\nexpected: status 0, and 1 of 1 instances\ngot:      status {status}; {said}")
        engine.close()
        must("revoke", "--lift", "--cache", cache, build)
        return status == 0 and "1 of 1 instances" in said

    need(revokes(cache), "the control failed")
    return revokes(f"cache.test:{PORT}")


main(case)
