import sys

from fleet import Fleet, broken, until
from rig import release

f = Fleet(sys.argv[1], beside_agent=False)
r = f.rig
OLD = release("160ad050")


def seed(name, cohort):
    options = ["--auto-seed", "--name", "mart-1", "--cohort", cohort]
    r.spawn(name, "java", *options, "--", *f.jvm, "-cp", "mart", "Mart", launcher=OLD)


def gate(what, status, timeout):
    code, said = r.run("await", "--auto-seed", "--name", "mart-1", "--timeout", timeout)
    f.expect(f"{what}: expected {status}, got {code}:", code == status and "is being seeded (" not in said, said)


def upgrade(node):
    r.stop(node)
    r.start(node)
    r.ready(seconds=120) or broken("the node did not come back: " + r.log(f"node{node}"))


def start_seeds(name, cohort):
    """A node may not have heard of the reseed yet, and a start asks only once."""
    for turn in range(5):
        seed(f"{name}{turn}", cohort)
        if until(lambda: f.seeders(f"{name}{turn}"), 60):
            return f.is_done(f"{name}{turn}")
    return False


r.up(launcher=OLD)
f.send("buy")
seed("shops", "shops")
seed("apps", "apps")
(f.is_done("shops") and f.is_done("apps")) or broken("nothing was seeded")
gate("old nodes, both cohorts seeded", 0, "2m")

r.run("reseed", "mart-1")[0] == 0 or broken("reseed failed")
start_seeds("shops", "shops") or broken("the next start did not seed")
f.send("")
for node in range(3):
    gate(f"{node} new nodes, one cohort seeded again", 1, "2s")
    upgrade(node)
gate("new nodes, one cohort seeded again", 1, "20s")
f.expect("a seeder had finished in each", r.status()["builds"][0]["seeded_percent"] == 100)

f.send("buy")
start_seeds("apps", "apps") or broken("the new nodes chose no old instance")
gate("new nodes, both seeded again", 0, "2m")
f.finish()
