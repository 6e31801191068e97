import signal
import sys
import time

from fleet import Fleet, broken, until

f = Fleet(sys.argv[1], nodes=5, beside_agent=False)
r = f.rig


def start(name, cohort):
    f.start(name, "--auto-seed", "--name", "mart-1", "--cohort", cohort)


def gate(timeout):
    return r.run("await", "--auto-seed", "--name", "mart-1", "--timeout", timeout)


r.up()
f.send("buy")
start("shops", "shops")
f.is_done("shops") or broken("nothing was seeded")
f.send("")
start("canary", "canary")
until(lambda: f.seeders("canary"), 120) or broken("the canary was not chosen")
until(lambda: gate("0s")[0] == 1, 60) or broken("the canary does not count")
f.stop("canary")

r.stop(4, signal.SIGKILL)
time.sleep(300)
gate("60s")[0] == 0 or broken("the control failed")
print("control: five minutes after a node has died, await passes")

r.stop(3)
r.start(3)
r.ready(3, seconds=120) or broken("the node did not come back")
code, said = gate("60s")
f.expect(f"after another node's restart: expected 0, got {code}:", code == 0, said)
print("status says", r.status()["builds"][0]["seeded_percent"], "percent")
f.finish()
