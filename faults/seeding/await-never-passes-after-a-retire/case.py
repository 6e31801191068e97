import sys

from fleet import Fleet, broken, until

f = Fleet(sys.argv[1], nodes=1)
r = f.rig


def gate(timeout):
    return r.run("await", "--auto-seed", "--name", "mart-1", "--timeout", timeout, timeout=400)


r.up()
f.send("buy")
f.start("seeder", "--auto-seed", "--name", "mart-1")
(f.is_done("seeder") and gate("1m")[0] == 0) or broken("nothing was seeded: " + r.log("seeder"))
r.run("retire", "mart-1")[0] == 0 or broken("retire failed")
until(lambda: r.names().get("mart-1"), 120, 0.5) or broken("it saved nothing again: " + r.log("seeder"))
status, said = gate("5m")
f.expect("await passes again", status == 0, said)
f.expect("once the seeder has finished again", r.log("seeder").count("has saved the code") == 2, r.log("seeder"))
f.finish()
