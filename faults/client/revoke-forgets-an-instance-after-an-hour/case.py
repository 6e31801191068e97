import os
import signal
import subprocess
import time
from unittest.mock import patch

from rig import HERE, Engine, builds, cluster, local, main, need, tool, within


def case():
    cache = local(0)
    subprocess.check_call(["gcc", "-shared", "-fPIC", "-o", "later.so", HERE + "/later.c"])
    with patch.dict(os.environ, LD_PRELOAD=os.path.abspath("later.so")):
        (node,) = cluster(cache)
    seeder = Engine(cache).booted()
    seeder("get key bad")
    need(seeder("save 60000") == "saved", "nothing was saved")
    build = builds(cache)[0]["fingerprint"]
    silent = Engine(cache, main="Sharer").booted()
    silent("want key")
    need(within(60, lambda: silent("code") == "shared"), "the instance took no code")
    silent.child.send_signal(signal.SIGSTOP)

    def counts_after(seconds):
        with open("ahead", "a") as ahead:
            ahead.truncate(seconds)
        time.sleep(6)
        need(node.poll() is None, "the node has ended")
        status, said = tool("revoke", "--cache", cache, build)
        print(f"== after {seconds} s by the node's clock\nexpected: status 1\ngot:      status {status}; {said}")
        return status == 1

    need(counts_after(0), "the control failed")
    return counts_after(1800) and counts_after(3700)


main(case)
