import re

from rig import Engine, builds, cluster, local, main, must, need, page, within


def case():
    cache = local(0)
    cluster(cache)

    def warm():
        counts = re.findall(r'^fleetwarm_node_instances.*state="warm".* (\S+)$', page(cache, "/metrics"), re.M)
        return sum(map(float, counts))

    def seed(key):
        seeder = Engine(cache).booted()
        seeder(f"get {key} shared")
        need(seeder("save 60000") == "saved", "nothing was saved")
        seeder.close()

    seed("old")
    user = Engine(cache).booted()
    user("get old local")
    need(within(60, lambda: warm() == 1), "the control never counts as warm")
    fingerprint = builds(cache)[0]["fingerprint"]
    must("revoke", "--cache", cache, fingerprint)
    must("revoke", "--lift", "--purge", "--cache", cache, fingerprint)
    for count, key in enumerate(("new", "newer"), 2):
        seed(key)
        need(within(60, lambda: user.stat("entries_received") >= count), "it follows no more")
    stays_warm = within(3, lambda: warm() > 0)
    user("get new local")
    warms_again = within(60, lambda: warm() == 1)
    print(f"expected False, True; warm after the purge: {stays_warm}, and once it takes a new value: {warms_again}")
    return warms_again and not stays_warm


main(case)
