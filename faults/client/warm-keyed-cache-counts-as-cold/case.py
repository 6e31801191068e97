import os
import re

from rig import Engine, cluster, local, main, must, need, page, within


def cold_share(node, service):
    """As the alert computes it."""
    rows = re.findall(r'node_instances{service="%s",state="(.*)"} (.*)' % service, page(node, "/metrics"))
    need(rows, service + " has no instances")
    cold = sum(float(count) for state, count in rows if not re.fullmatch("warm|seeding|revoked.*", state))
    return cold / sum(float(count) for _, count in rows)


def case():
    cache = local(0)
    cluster(cache)
    for service in "rules", "queries":
        must("keygen", "--key-file", "key", "--service", service, service + ".key")

    def start(service, program):
        os.environ["FLEETWARM_KEY_FILE"] = service + ".key"
        seeder = Engine(cache).booted()
        seeder("many query 100 1000")
        need(seeder("save 20000") == "saved", "the seeder saved nothing")
        seeder.close()
        return Engine(cache, main=program).booted()

    control, user = start("rules", "Sharer"), start("queries", "Engine")
    control("seeded 1")

    def is_warm(service):
        need(user("many query 100 1000") == "0 compiled", "the program is not warm")
        return cold_share(cache, service) == 0

    need(within(30, lambda: is_warm("rules")), "the control failed")
    print("control, a program with Sharing, which can call reportSeeded: a cold share of 0")
    is_right = within(30, lambda: is_warm("queries"))
    print("expected for a KeyedCache that has compiled nothing: 0; got", cold_share(cache, "queries"))
    print(must("status", "--cache", cache).split("\n\n")[-1])
    return is_right


main(case)
