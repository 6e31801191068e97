import glob
import os
import subprocess
import sys
import time

from rig import Rig, broken, until

HERE = os.path.dirname(os.path.abspath(__file__))
r = Rig(sys.argv[1], nodes=1)
paced = r.work + "/paced.so"
subprocess.run(["cc", "-shared", "-fPIC", "-o", paced, HERE + "/paced.c"]).returncode == 0 or broken("cc failed")


def tables():
    return sorted(glob.glob(r.data(0) + "/store/*.sst"))


def is_settled():
    before = tables()
    time.sleep(3)
    return before == tables() and all(os.path.exists(table[:-3] + "parity") for table in before)


def entries_after_a_flip(title, place):
    until(is_settled, 60) or broken("the tables have no parity")
    r.stop(0)
    table, at = place()
    with open(table, "r+b") as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, at)[0] ^ 1]), at)
    r.up("--accept-loss", LD_PRELOAD=paced)
    told = until(lambda: [line for line in r.log("node0").splitlines() if table in line], 60)
    kept = r.names().get("pay-1", 0)
    print(f"{title}: expected a mended table and {saved} entries; got {kept}, and {told}")
    return kept


def among_entries():
    return max(tables(), key=os.path.getsize), 100_000


def beside_the_first_mark():
    home = os.path.dirname(r.launcher)
    home += "/target/fleetwarm" if os.path.exists(home + "/pom.xml") else ""
    java = os.environ["JAVA_HOME"] + "/bin/java"
    said = r.run("-cp", home + "/lib/tools/*", HERE + "/Marks.java", *tables(), launcher=java)[1]
    table, end = said.split()[-2:]
    return (table, int(end) - 20) if end.isdigit() else broken(said)


r.up()
saved = r.fill("pay-1", 300)
saved >= 10_000 or broken("too little was saved")
r.stop(0)
r.up()  # It writes its log out as a table.
saved = r.names()["pay-1"]
entries_after_a_flip("control, a bit among the entries", among_entries) == saved or broken("the control failed")
sys.exit(int(entries_after_a_flip("a bit in the last table's last block", beside_the_first_mark) != saved))
