import os
import subprocess

import rig
from rig import LIB, Engine, builds, cluster, end, local, main, metric, must, need, node, ready, within


def case():
    old = subprocess.run([LIB + "/../release", "5a990681"], stdout=subprocess.PIPE, text=True).stdout.strip()
    need(old, "5a990681 does not build")
    rig.API = os.path.dirname(old) + "/lib/tools/*"
    cache = local(0, 1, 2)
    nodes = cluster(cache)

    def followed():
        return [i for i in range(3) if metric(local(i), "fleetwarm_node_followers")]

    def saves(key):
        """A slow start asks more than one node, so it may take several seeders."""
        for attempt in range(3):
            need(within(30, lambda: not followed()), "a follower stays")
            seeder = Engine(cache).booted()
            need(within(30, lambda: len(followed()) == 1), "the seeder follows no node")
            (its,) = followed()
            end(nodes[its])
            seeder(f"get {key}{attempt} good")
            got = [seeder("save 8000")]
            nodes[its] = node(local(its), cache)
            ready(cache)
            got.append(seeder("save 8000"))
            end(seeder.child)
            print(f"{key}: expected 'saved' with its node down, and once that is back; got {got}")
            if got[1] != "saved" or key == "control":
                return got[1] == "saved"
        return True

    need(saves("control"), "the control failed")
    build = builds(cache)[0]["fingerprint"]
    must("revoke", "--cache", cache, build)
    must("revoke", "--lift", "--purge", "--cache", cache, build)
    return saves("purged")


main(case)
