from rig import PORT, Engine, cluster, hosts, main, need, seeded, tool, with_options, within


def case():
    ips = ["127.0.0.2", "127.0.0.3", "127.0.0.4"]
    cache = ",".join(f"{ip}:{PORT}" for ip in ips)
    cluster(cache)
    env = with_options(hosts("hosts", *(f"{ip} cache.test" for ip in ips)))

    def revokes(name, given):
        build = seeded(cache, name, "shared")
        engine = Engine(cache, "-Dbuild=" + name).booted()
        need(within(10, lambda: engine.stat("entries_received")), "the instance got no code")
        status, said = tool("revoke", "--expect", "1", "--cache", given, build, env=env)
        print(f"== --cache {given}\nexpected: status 0, and one instance\ngot:      status {status}; {said}")
        engine.close()
        return status == 0 and "confirmed: 1;" in said

    need(revokes("control", cache), "the control failed")
    return revokes("case", f"cache.test:{PORT}")


main(case)
