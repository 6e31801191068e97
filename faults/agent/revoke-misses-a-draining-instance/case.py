import itertools
import os
import sys
import time

from rig import JVM, Rig, broken, until

BIN = os.environ["JAVA_HOME"] + "/bin/"
TILL = [*JVM, "-cp", "till", "Till"]
r = Rig(sys.argv[1], nodes=1)
r.up()
r.run("-d", "till", os.path.dirname(os.path.abspath(__file__)) + "/Till.java", launcher=BIN + "javac")
releases = itertools.count(1)


def is_right(drains):
    release = next(releases)
    name, till = f"till-{release}", [f"-XX:MaxInlineLevel={15 + release}", *TILL]
    r.run("java", "--seed", "--name", name, "--", *till, "1500")
    child = r.spawn("instance", "java", "--", *till, "100000", "slow")

    def has_code():
        """The traffic is too slow for its own C2."""
        rows = map(str.split, r.run(str(child.pid), "Compiler.codelist", launcher=BIN + "jcmd")[1].splitlines())
        return any(row[1:4] == ["4", "0", "Till.basket(I)J"] for row in rows)

    time.sleep(2)
    until(has_code, 20) or broken("the instance took no code")
    if drains:
        child.terminate()
    time.sleep(2)
    status, said = r.run("revoke", "--expect", "1", name)
    time.sleep(3)
    keeps = has_code()
    child.poll() is None or broken("the instance has ended")
    print(f"expected: status 0, and no shared code\ngot:      status {status}, shared code {keeps}; {said}")
    child.kill()
    return status == 0 and not keeps


print("== control: no signal")
is_right(False) or broken("the control failed")
print("== it has got SIGTERM, and serves on for a minute")
sys.exit(int(not is_right(True)))
