import os
import signal
import subprocess
import time
from unittest.mock import patch

from rig import HERE, Engine, builds, cluster, end, local, main, must, need, node, ready

BEHIND = HERE + "/../../cluster/wrong-clock-expires-the-newest-release/behind.c"


def stays_purged(name, cache, environment):
    """The first node has that environment during the purge, and the true time afterwards."""
    addresses = cache.split(",")
    nodes = cluster(cache)
    first = Engine(cache).booted()
    first("get other bad")
    need(first("save 20000") == "saved", "nothing was saved")
    first.close()
    build = builds(cache)[0]["fingerprint"]
    for each in nodes:
        end(each)
    engine = Engine(cache)
    engine("get key bad")
    time.sleep(1)
    engine.child.send_signal(signal.SIGSTOP)

    with patch.dict(os.environ, environment):
        nodes = [node(addresses[0], cache)]
    nodes += [node(address, cache) for address in addresses[1:]]
    ready(cache)
    must("revoke", "--cache", cache, build)
    must("revoke", "--lift", "--purge", "--cache", cache, build)
    end(nodes[0])
    nodes[0] = node(addresses[0], cache)
    ready(cache)
    end(nodes[2])  # Only so that the first node is among the first two to answer.

    engine.child.send_signal(signal.SIGCONT)
    print(f"== {name}\nthe old client:", engine("save 30000"))
    reader = Engine(cache).booted()
    time.sleep(0.5)
    got = reader("get key good")
    print(f"expected: a new instance gives 'good, compiled'\ngot:      '{got}'")
    for each in *nodes, engine.child, reader.child:
        end(each)
    return got == "good, compiled"


def case():
    subprocess.check_call(["gcc", "-shared", "-fPIC", "-o", "behind.so", BEHIND])
    need(stays_purged("true clocks", local(0, 1, 2), {}), "the control failed")
    return stays_purged("one clock was behind", local(3, 4, 5), {"LD_PRELOAD": os.path.abspath("behind.so")})


main(case)
