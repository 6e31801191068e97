import time

from island import NEAR, Island
from rig import PORT, cluster, end, main, need, tool, within


def is_unsent(island):
    return any(line.split()[2] != "0" for line in island.connections())


def cut_off(island, cache, name):
    """Between two polls a node has nothing to send, so a cut there is tried again."""
    for attempt in range(4):
        engine, build = island.warm_engine(cache, f"retries{name}-{attempt}")
        time.sleep(3)
        island.link("down")
        if within(30, lambda: is_unsent(island)):
            return engine, build
        island.link("up")
        end(engine.child)
    need(False, "no node sent the instance anything")


def revoke_in_a_cut(island, cache, retries):
    with open("/proc/sys/net/ipv4/tcp_retries2", "w") as setting:  # It holds only in this namespace.
        setting.write(str(retries))
    engine, build = cut_off(island, cache, retries)
    gives_up = within(30 if retries == 15 else 100, lambda: not is_unsent(island))
    need(gives_up or retries == 15, f"the kernel keeps {island.connections()}")
    time.sleep(5)
    status, said = tool("revoke", "--cache", cache, build)
    print(f"tcp_retries2={retries}: expected status 1 and '0 of 1 instances', got status {status}; {said}")
    need(engine("get key good") == "bad, not compiled", "the instance has heard of the revocation")
    end(engine.child)
    island.link("up")
    return status == 1 and "0 of 1 instances" in said


def case():
    island, cache = Island(), ",".join(f"{NEAR}:{PORT + i}" for i in range(3))
    cluster(cache)
    is_right = revoke_in_a_cut(island, cache, 5)
    need(revoke_in_a_cut(island, cache, 15), "the control went wrong")
    return is_right


main(case)
