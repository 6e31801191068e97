import sys

from fleet import Fleet, broken, until

f = Fleet(sys.argv[1], nodes=1, beside_agent=False)
r = f.rig


def start(name):
    f.start(name, "--auto-seed", "--name", "mart-1")


def retire():
    r.run("retire", "mart-1")[0] == 0 or broken("retire failed")


def gate():
    return r.run("await", "--auto-seed", "--name", "mart-1", "--timeout", "60s")


r.up()
f.send("buy")
start("first")
f.is_done("first") or broken("nothing was seeded")
f.kill("first")
retire()
start("second")
f.is_done("second") and gate()[0] == 0 or broken("the control failed")
print("control: with its seeder gone, a retired build is seeded by its next start, and await passes")

retire()
until(lambda: r.names().get("mart-1"), 120, 0.5) or broken("the seeder did not save again: " + r.log("second"))
start("third")
code, said = gate()
if "is being seeded" in said:
    code, said = r.run("await", "--auto-seed", "--name", "mart-1", "--timeout", "5m", timeout=400)
f.expect(f"with its seeder still running: expected 0, got {code}:", code == 0, said)
print("chosen since the retire:", f.seeders("third"), "; seeded:", r.status()["builds"][0]["seeded_percent"])
f.finish()
