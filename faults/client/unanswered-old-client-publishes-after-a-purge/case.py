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
    cache = local(0)
    nodes = cluster(cache)

    def served_after_a_purge(name, has_heard):
        option = "-Dbuild=" + name
        known = {build["fingerprint"] for build in builds(cache)}
        first = Engine(cache, option).booted()
        first("get other bad")
        need(first("save 20000") == "saved", "nothing was saved")
        first.close()
        (build,) = {build["fingerprint"] for build in builds(cache)} - known
        engine = Engine(cache, option).booted() if has_heard else None
        for node in nodes:
            end(node)
        engine = engine or Engine(cache, option)
        engine("get key bad")
        time.sleep(1)
        engine.child.send_signal(signal.SIGSTOP)
        nodes[:] = cluster(cache)
        must("revoke", "--cache", cache, build)
        must("revoke", "--lift", "--purge", "--cache", cache, build)
        engine.child.send_signal(signal.SIGCONT)
        time.sleep(10)
        reader = Engine(cache, option).booted()
        time.sleep(0.5)
        got = reader("get key good")
        print(f"== {name}\nexpected: a new instance gives 'good, compiled'\ngot:      '{got}'")
        return got != "good, compiled"

    need(not served_after_a_purge("started-before-the-outage", True), "the control failed")
    return not served_after_a_purge("started-during-the-outage", False)


main(case)
