import time

from rig import Engine, Link, builds, end, local, main, must, need, node, ready, tool, within


def case():
    cache = local(0)
    link = Link(local(1), cache)
    node(cache, local(1), name=local(1))
    ready(cache)

    def after_a_purge(queued):
        seeder = Engine(local(1), main="Sharer").booted()
        seeder("publish first 1 bad")
        need(seeder("save 20000") == "saved", "the seeder saved nothing")
        link.cut()
        need(within(20, lambda: seeder.stat("cache_reachable") == 0), "the seeder is not cut off")
        need(seeder(f"publish query {queued} bad") == "queued", "the seeder had no room")
        build = builds(cache)[0]["fingerprint"]
        status, said = tool("revoke", "--timeout", "1s", "--cache", cache, build)
        need(status == 1 and "is saved" in said and "was not seen to end" in said, "revoke missed the seeder: " + said)
        must("revoke", "--lift", "--purge", "--cache", cache, build)
        link.mend()
        need(within(20, lambda: seeder.stat("cache_reachable") == 1), "the seeder is not back")
        time.sleep(8)
        end(seeder.child)
        entries = builds(cache)[0]["entries"]
        fresh = Engine(cache).booted()
        answer = fresh(f"get query{queued - 1} good")
        fresh.close()
        return f"{entries} entries; {answer}"

    expected = "0 entries; good, compiled"
    print("expected of the purged build, and of a new program:", expected)
    control = after_a_purge(1000)
    print("control, with 1,000 publishes queued:", control)
    need(control == expected, "the control failed")
    got = after_a_purge(3000)
    print("got, with 3,000:", got)
    return got == expected


main(case)
