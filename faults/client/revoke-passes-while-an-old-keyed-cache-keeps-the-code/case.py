import os
import subprocess
import time

import rig
from rig import LIB, Engine, builds, cluster, local, main, must, need, tool


def case():
    old = subprocess.run([LIB + "/../release", "5a990681"], stdout=subprocess.PIPE, text=True).stdout.strip()
    need(old, "5a990681 does not build")
    cache = local(0)
    cluster(cache)
    seeder = Engine(cache).booted()
    seeder("get key bad")
    need(seeder("save 20000") == "saved", "nothing was saved")
    seeder.close()
    build = builds(cache)[0]["fingerprint"]

    def is_truthful(title):
        engine = Engine(cache).booted()
        time.sleep(1)
        need(engine("get key good") == "bad, not compiled", "the instance took no code")
        status, said = tool("revoke", "--cache", cache, build)
        time.sleep(3)
        got = engine("get key good")
        print(f"== {title}\nexpected: status 0 only if get gives 'good, compiled'")
        print(f"got:      status {status}, '{got}'; {said.splitlines()[-1]}")
        rig.end(engine.child)
        must("revoke", "--lift", "--cache", cache, build)
        return status != 0 or got == "good, compiled"

    current, rig.API = rig.API, os.path.dirname(old) + "/lib/tools/*"
    is_right = is_truthful("a KeyedCache of 5a990681")
    rig.API = current
    need(is_truthful("control: one of this release"), "the control failed")
    return is_right


main(case)
