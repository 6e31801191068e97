from rig import Engine, Link, builds, local, main, must, need, node, ready, within


def case():
    cache = local(0)
    link = Link(local(1), cache)
    node(cache, local(1), name=local(1))
    ready(cache)
    plain, watchful = (Engine(local(1), main="Sharer").booted() for _ in range(2))
    need(watchful("retired") == "false", "the build is retired already")
    for prefix, seeder in ("a", plain), ("b", watchful):
        seeder(f"publish {prefix} 10 code")
        need(within(20, lambda: seeder.stat("published_saved") == 10), "a seeder saved nothing")
    link.cut()
    for seeder in plain, watchful:
        need(within(20, lambda: seeder.stat("cache_reachable") == 0), "a seeder is not cut off")
    must("retire", "--cache", cache, builds(cache)[0]["fingerprint"])
    need(builds(cache)[0]["entries"] == 0, "the build still has entries")
    print("expected of the first save, after a retire and with no cache in reach: not saved")
    control, got = plain("save 3000"), watchful("save 3000")
    print("control, which never called startOverIfRetired:", control)
    print("got:", got)
    need(control != "saved", "the control failed")
    return got != "saved"


main(case)
