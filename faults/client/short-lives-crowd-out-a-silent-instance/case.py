import time

import rig
from rig import BIN, Engine, Link, builds, hidden_cluster, local, main, must, need, spawn, tool


def case():
    cache = local(0)
    hidden_cluster(cache)
    seeder = Engine(cache).booted()
    seeder("get key bad")
    need(seeder("save 30000") == "saved", "nothing was saved")
    seeder.close()
    build, link = builds(cache)[0]["fingerprint"], Link(local(1), cache)
    instance = Engine(local(1)).booted()
    need(instance("get key good") == "bad, not compiled", "the instance took no code")
    link.cut()

    def is_counted(when):
        time.sleep(6)
        status, said = tool("revoke", "--cache", cache, "--timeout", "1s", build)
        print(f"{when}: expected status 1 and '0 of 1 instances', got status {status}; {said}")
        need(instance("get key good") == "bad, not compiled", "the instance has heard of the revocation")
        return status == 1 and "0 of 1 instances" in said

    need(is_counted("before the jobs"), "the control went wrong")
    must("keygen", "--service", "jobs", "jobs.key")
    jobs = spawn([BIN + "java", "-Xmx1g", "-cp", rig.API + ":classes", "Jobs", cache, "jobs.key", "33000"], "jobs.log")
    need(jobs.wait() == 0, "the jobs failed")
    return is_counted("after another service's jobs")


main(case)
