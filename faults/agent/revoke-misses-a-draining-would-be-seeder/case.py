import itertools
import os
import sys
import time

from rig import JVM, Rig, broken, until

BIN = os.environ["JAVA_HOME"] + "/bin/"
SOURCE = os.path.dirname(os.path.abspath(__file__)) + "/../revoke-misses-a-draining-instance/Till.java"
TILL = [*JVM, "-cp", "till", "Till"]
r = Rig(sys.argv[1], nodes=1)
r.up()
r.run("keygen", "--reader", "reader.key")
r.run("-d", "till", SOURCE, launcher=BIN + "javac")
releases = itertools.count(1)


def is_right(*options):
    release = next(releases)
    name, till = f"till-{release}", [f"-XX:MaxInlineLevel={15 + release}", *TILL]
    r.run("java", "--seed", "--name", name, "--", *till, "1500")
    child = r.spawn("instance", "java", "--name", name, *options, "--", *till, "100000", "slow")

    def has_code():
        """The traffic is too slow for its own C2."""
        rows = map(str.split, r.run(str(child.pid), "Compiler.codelist", launcher=BIN + "jcmd")[1].splitlines())
        return any(row[1:4] == ["4", "0", "Till.basket(I)J"] for row in rows)

    time.sleep(2)
    until(has_code, 20) or broken("the instance took no code")
    child.terminate()
    time.sleep(2)
    status, said = r.run("revoke", "--expect", "1", name)
    time.sleep(3)
    keeps = has_code()
    child.poll() is None or broken("the instance has ended")
    print("==", *options)
    print(f"expected: status 0, and no shared code\ngot:      status {status}, shared code {keeps}; {said}")
    child.kill()
    return status == 0 and not keeps


is_right("--key-file", "reader.key") or broken("the control failed")
sys.exit(int(not all([is_right("--seed", "--key-file", "reader.key"), is_right("--seed", "--program", "Other")])))
