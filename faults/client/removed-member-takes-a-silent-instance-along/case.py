import signal
import time

from rig import Engine, builds, cluster, end, local, main, metric, must, need, node, tool

CACHE, FOURTH = local(0, 1, 2), local(3)


def frozen_at(address, name):
    """Gives the fingerprint of a build whose only instance is frozen at that node."""
    before = [build["fingerprint"] for build in builds(CACHE)]
    seeder = Engine(CACHE, "-Dbuild=" + name).booted()
    seeder("get key bad")
    need(seeder("save 30000") == "saved", "nothing was saved")
    seeder.close()
    (build,) = {each["fingerprint"] for each in builds(CACHE)} - set(before)
    for _ in range(10):
        silent = Engine(address, "-Dbuild=" + name).booted()
        time.sleep(1)
        need(silent("get key good") == "bad, not compiled", "the instance took no code")
        silent.child.send_signal(signal.SIGSTOP)
        if metric(address, "fleetwarm_node_instances{"):
            return build
        end(silent.child)
    need(False, "no instance stayed at " + address)


def is_counted(whose, build):
    status, said = tool("revoke", "--cache", CACHE, "--timeout", "1s", build)
    print(f"at {whose}: expected status 1 and '0 of 1 instances', got status {status}; {said}")
    return status == 1 and "0 of 1 instances" in said


def case():
    cluster(CACHE)
    node(FOURTH, local(0, 1, 2, 3))
    must("members", "add", FOURTH, "--cache", CACHE)
    control, build = frozen_at(local(0), "control"), frozen_at(FOURTH, "engine")
    must("members", "remove", FOURTH, "--cache", CACHE)
    need(is_counted("a member that stays", control), "the control went wrong")
    return is_counted("the removed member", build)


main(case)
