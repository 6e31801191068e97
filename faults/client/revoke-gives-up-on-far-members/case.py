from rig import Engine, Link, builds, local, main, need, node, ready, tool


def case():
    names = local(10, 11, 12)
    links = [Link(local(10 + i), local(i)) for i in range(3)]
    for i in range(3):
        node(local(i), names, local(10 + i))
    ready(local(0, 1, 2))
    seeder = Engine(names).booted()
    seeder("get key value")
    need(seeder("save 30000") == "saved", "the seeder saved nothing")
    seeder.close()
    build = builds(names)[0]["fingerprint"]

    def revokes(title, cache):
        results = [tool("revoke", "--expect", "0", "--cache", cache, build) for _ in range(4)]
        print(f"{title}: {[status for status, _ in results]}; {max(results)[1].splitlines()[0]}")
        return not any(status for status, _ in results)

    print("expected: revoke exits with 0, four times")
    need(revokes("control, one address and near members", local(10)), "the control failed")
    for link in links[1:]:
        link.delay = 0.25
    need(revokes("control, all addresses and far members", names), "the control failed")
    return revokes("got, one address and far members", local(10))


main(case)
