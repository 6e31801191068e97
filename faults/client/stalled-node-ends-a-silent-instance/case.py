import signal
import time

from rig import Engine, builds, cluster, local, main, need, tool

IDLE_S = 125  # By then a node has closed a silent connection. No setting shortens that.
TRIES = 8  # An instance asks the nodes in a random order.


def case():
    cache = local(0, 1, 2)
    stalling, known = cluster(cache)[0], []
    for build in range(1 + TRIES):
        seeder = Engine(cache, f"-Dbuild={build}").booted()
        seeder("get key bad")
        need(seeder("save 20000") == "saved", "nothing was saved")
        seeder.close()
        known += {each["fingerprint"] for each in builds(cache)} - set(known)

    def start_and_freeze(build):
        engine = Engine(cache, f"-Dbuild={build}").booted()
        time.sleep(0.3)
        need(engine("get key good") == "bad, not compiled", "the instance took no code")
        engine.child.send_signal(signal.SIGSTOP)

    def counts(build):
        status, said = tool("revoke", "--timeout", "1s", "--cache", cache, known[build])
        print(f"expected status 1 and '0 of 1 instances'\ngot status {status}; {said}")
        return status == 1 and "0 of 1 instances" in said

    start_and_freeze(0)
    stalling.send_signal(signal.SIGSTOP)
    for build in range(1, 1 + TRIES):
        start_and_freeze(build)
    stalling.send_signal(signal.SIGCONT)
    time.sleep(IDLE_S)
    print("== control: no node stalled while the instance started")
    need(counts(0), "the control failed")
    print("== one node stalled until the instance was frozen")
    return all(counts(build) for build in range(1, 1 + TRIES))


main(case)
