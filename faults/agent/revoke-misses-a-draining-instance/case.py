import os
import sys
import time

from rig import JVM, Rig, broken, until

BIN = os.environ["JAVA_HOME"] + "/bin/"
TILL = [*JVM, "-cp", "till", "Till"]
r = Rig(sys.argv[1], nodes=1)
r.up()
r.run("-d", "till", os.path.dirname(os.path.abspath(__file__)) + "/Till.java", launcher=BIN + "javac")
r.run("java", "--seed", "--name", "till-1", "--", *TILL, "1500")


def is_right(drains):
    child = r.spawn("instance", "java", "--", *TILL, "100000", "slow")

    def has_code():
        """The traffic is too slow for its own C2."""
        rows = map(str.split, r.run(str(child.pid), "Compiler.codelist", launcher=BIN + "jcmd")[1].splitlines())
        return any(row[1:4] == ["4", "0", "Till.basket(I)J"] for row in rows)

    time.sleep(2)
    until(has_code, 20) or broken("the instance took no code")
    if drains:
        child.terminate()
    time.sleep(2)
    status, said = r.run("revoke", "till-1")
    time.sleep(3)
    keeps = has_code()
    child.poll() is None or broken("the instance has ended")
    print(f"expected: status 1, or no shared code\ngot:      status {status}, shared code {keeps}; {said}")
    child.kill()
    r.run("revoke", "--lift", "till-1")
    return status == 1 or not keeps


print("== control: no signal")
is_right(False) or broken("the control failed")
print("== it has got SIGTERM, and serves on for a minute")
sys.exit(int(not is_right(True)))
