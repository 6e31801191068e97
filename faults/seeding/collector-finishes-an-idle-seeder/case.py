"""The pod boots, and then only collects its garbage. Its traffic comes later, and must still leave code."""

import os
import sys

from depot import Depot
from rig import Rig, broken, until

SPARE = """
for (int i = 0; i < 300; i++) sum += boot(i);
for (int i = 0; !new java.io.File("sweeps").exists(); i++, Thread.sleep(100)) sum += boot(i);
System.out.println("spare");
for (java.io.File file = new java.io.File("traffic"); file.length() == 0; Thread.sleep(20)) System.gc();
"""
DONE = "has saved the code"

r = Rig(sys.argv[1], nodes=1)
r.up()
depot = Depot(r, after_boot=SPARE)


def cpu_seconds():
    with open(f"/proc/{depot.running['spare'].pid}/stat") as stat:
        return sum(map(int, stat.read().rsplit(")", 1)[1].split()[11:13])) / os.sysconf("SC_CLK_TCK")


def gate(timeout):
    return r.run("await", "--auto-seed", "--name", "depot-1", "--timeout", timeout)


depot.start("spare")
until(lambda: depot.said("goes on to the rest", "spare"), 400) or broken("no sweep: " + r.log("spare"))
open(r.work + "/sweeps", "w").close()
until(lambda: depot.said("spare", "spare"), 120) or broken("no end of the boot: " + r.log("spare"))
depot.start("next")
until(lambda: depot.seeders("next") or depot.said(DONE, "spare"), 400) or broken("no verdict: " + r.log("spare"))
depot.stop("next")
before = cpu_seconds()
until(lambda: cpu_seconds() > before + 4, 400) or broken("it does not collect")
status, text = gate("1s")
print("expected: the seeder has not finished, and await exits with 1")
print(f"got:      {len(depot.said(DONE, 'spare'))} finished, {status}: {text}", flush=True)
if status != 1 or depot.said(DONE, "spare"):
    sys.exit(1)

entries = r.names()["depot-1"]
depot.send("buy")
until(lambda: depot.said(DONE, "spare"), 400)
status, text = gate("1m")
gained = r.names()["depot-1"] - entries
print("expected: with traffic it finishes, with right answers and entries for the 12 methods of that traffic")
print(f"got:      {gained} more entries, {status}: {text}")
sys.exit(0 if status == 0 and gained >= 12 and not depot.said("WRONG", "spare") else 1)
