import signal
import time

from island import NEAR, Island, ip
from rig import PORT, cluster, main, need, node, ready, tool, within


def revoke(cache, build, when):
    time.sleep(5)
    status, said = tool("revoke", "--cache", cache, build)
    print(f"{when}: expected status 0, got status {status}; {said}")
    return status == 0


def case():
    island, addresses = Island(), [f"{NEAR}:{PORT + i}" for i in range(3)]
    cache = ",".join(addresses)
    nodes = cluster(cache)

    def bar(verb, index):
        """Chooses the instance's node, which is otherwise left to chance."""
        ip(f"rule {verb} dport {PORT + index} prohibit", island.prefix)

    bar("add", 1)
    bar("add", 2)
    engine, build = island.warm_engine(cache, "moves")
    time.sleep(3)
    before = engine.said().count("the cache is away")
    island.link("down")
    need(within(60, lambda: engine.said().count("the cache is away") > before), "the instance did not notice the cut")
    engine.child.send_signal(signal.SIGSTOP)  # So that its hang-up arrives before its next poll.
    island.link("up")
    within(60, lambda: not island.connections())
    bar("add", 0)
    bar("del", 1)
    before = engine.said().count("the cache is back")
    engine.child.send_signal(signal.SIGCONT)
    need(within(60, lambda: engine.said().count("the cache is back") > before), "the instance did not return")
    time.sleep(3)
    engine.close()
    need(revoke(cache, build, "after its exit"), "the control went wrong")

    nodes[1].terminate()
    nodes[1].wait()
    node(addresses[1], cache)
    ready(cache)
    return revoke(cache, build, "after the restart")


main(case)
