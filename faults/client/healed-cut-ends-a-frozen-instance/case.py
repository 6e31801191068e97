import signal
import time

from island import NEAR, Island
from rig import PORT, cluster, end, main, need, tool, within


def revoke_after_a_cut(island, cache, hangs_up):
    engine, build = island.warm_engine(cache, f"build{hangs_up}")
    time.sleep(3)
    if hangs_up:
        island.link("down")
        need(within(60, lambda: "the cache is away" in engine.said()), "the instance did not notice the cut")
    engine.child.send_signal(signal.SIGSTOP)
    island.link("down")
    time.sleep(1)
    island.link("up")
    within(60 if hangs_up else 10, lambda: not island.connections())
    time.sleep(5)
    status, said = tool("revoke", "--cache", cache, build)
    order = "cut, then frozen" if hangs_up else "frozen, then cut"
    print(f"{order}: expected status 1 and '0 of 1 instances', got status {status}; {said}")
    end(engine.child)
    return status == 1 and "0 of 1 instances" in said


def case():
    island, cache = Island(), ",".join(f"{NEAR}:{PORT + i}" for i in range(3))
    cluster(cache)
    need(revoke_after_a_cut(island, cache, False), "the control went wrong")
    return revoke_after_a_cut(island, cache, True)


main(case)
