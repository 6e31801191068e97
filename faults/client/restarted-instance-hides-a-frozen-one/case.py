import signal
import time
from concurrent.futures import ThreadPoolExecutor

from rig import Engine, cluster, end, local, main, need, seeded, tool


def case():
    cache = local(0)
    cluster(cache)
    build = seeded(cache, "engine", "bad")
    frozen = Engine(cache).booted()
    need(frozen("get key good") == "bad, not compiled", "the instance took no code")
    frozen.child.send_signal(signal.SIGSTOP)
    other = Engine(cache).booted()

    def revoke(count, timeout):
        return tool("revoke", "--expect", count, "--timeout", timeout, "--cache", cache, build)

    need(revoke("1", "60s")[0] == 0, "the instance that runs is not counted")
    with ThreadPoolExecutor() as pool:
        waiting = pool.submit(revoke, "2", "10s")
        while not waiting.done():
            end(other.child)
            other = Engine(cache).answered()
            other("get key good")
            time.sleep(1.5)
    status, said = waiting.result()
    print(f"one of two is frozen, and the other is restarted\nexpected: status 1\ngot:      status {status}; {said}")
    frozen.child.send_signal(signal.SIGCONT)
    need(revoke("2", "60s")[0] == 0, "the control failed: both are not counted after the thaw")
    return status == 1


main(case)
