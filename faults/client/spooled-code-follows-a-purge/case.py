import signal

from rig import Engine, builds, cluster, end, local, main, must, need


def case():
    cache = local(0)
    (node,) = cluster(cache)
    seeder = Engine(cache, main="Spooler")
    seeder("publish 10")
    need(seeder("save 30000") == "saved", "nothing was saved")
    build = builds(cache)[0]["fingerprint"]
    end(node)
    seeder("publish 3000")
    seeder.child.send_signal(signal.SIGSTOP)
    cluster(cache)
    must("revoke", "--cache", cache, build)
    must("revoke", "--lift", "--purge", "--cache", cache, build)
    seeder.child.send_signal(signal.SIGCONT)
    said = seeder("save 30000")
    entries = sum(each["entries"] for each in builds(cache))
    print(f"expected: the build has no entries, and save names the purge\ngot:      {entries}; {said}")
    return entries == 0 and "purged" in said


main(case)
