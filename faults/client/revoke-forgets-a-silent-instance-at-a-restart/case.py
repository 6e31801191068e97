import signal
import time

from rig import Engine, builds, cluster, end, local, main, need, tool


def case():
    cache = local(0)
    (node,) = cluster(cache)
    seeder = Engine(cache).booted()
    seeder("get key bad")
    need(seeder("save 20000") == "saved", "nothing was saved")
    seeder.close()
    silent = Engine(cache).booted()
    time.sleep(1)
    need(silent("get key good") == "bad, not compiled", "the instance took no code")
    silent.child.send_signal(signal.SIGSTOP)
    end(node)
    cluster(cache)
    status, said = tool("revoke", "--cache", cache, builds(cache)[0]["fingerprint"])
    print(f"expected: status 1 and '0 of 1 instances'\ngot:      status {status}; {said}")
    return status == 1 and "0 of 1 instances" in said


main(case)
