from rig import Engine, builds, cluster, end, local, main, must, need


def case():
    cache = local(0)
    (node,) = cluster(cache)
    first = Engine(cache).booted()
    first("get key bad")
    need(first("save 20000") == "saved", "nothing was saved")
    first.close()
    build = builds(cache)[0]["fingerprint"]
    must("revoke", "--cache", cache, build)
    must("revoke", "--lift", "--purge", "--cache", cache, build)
    end(node)
    seeder = Engine(cache)
    seeder("get key good")
    cluster(cache)
    got = [seeder("save 60000"), Engine(cache).booted()("get key other")]
    expected = ["saved", "good, not compiled"]
    print(f"expected: {expected}\ngot:      {got}")
    return got == expected


main(case)
