import os
import signal
import subprocess
import time

import rig
from rig import LIB, Engine, builds, cluster, end, local, main, must, need


def case():
    old = subprocess.run([LIB + "/../release", "5a990681"], stdout=subprocess.PIPE, text=True).stdout.strip()
    need(old, "5a990681 does not build")
    rig.API = os.path.dirname(old) + "/lib/tools/*"
    cache = local(0, 1, 2)
    nodes = cluster(cache)
    engine = Engine(cache).booted()
    engine("get other bad")
    need(engine("save 30000") == "saved", "nothing was saved")
    build = builds(cache)[0]["fingerprint"]
    for node in nodes:
        end(node)
    engine("get key bad")
    time.sleep(1)
    engine.child.send_signal(signal.SIGSTOP)
    cluster(cache)
    must("revoke", "--cache", cache, build)
    must("revoke", "--lift", "--purge", "--cache", cache, build)
    engine.child.send_signal(signal.SIGCONT)
    print("the old client's save:", engine("save 10000"))

    seeder = Engine(cache).booted()
    seeder("get fresh good")
    seeder("many more 600 1000")
    saved = seeder("save 60000")
    print(f"expected: one of that release that starts after the purge seeds anew\ngot:      {saved}")
    reader = Engine(cache).booted()
    time.sleep(0.5)
    got = [reader("get key good"), reader("get fresh other")]
    expected = ["good, compiled", "good, not compiled"]
    print(f"expected: a new instance gives {expected}\ngot:      {got}")
    return saved == "saved" and got == expected


main(case)
