import os
import subprocess
import sys

from rig import Rig, broken

r = Rig(sys.argv[1], nodes=3)
r.up()
home = os.path.dirname(r.launcher)
home += "/target/fleetwarm" if os.path.exists(home + "/pom.xml") else ""
tools, jdk, reader = home + "/lib/tools/*", os.environ["JAVA_HOME"] + "/bin/", r.work + "/reader.key"
source = os.path.join(os.path.dirname(os.path.abspath(__file__)), "Queries.java")
subprocess.run([jdk + "javac", "-cp", tools, "-d", r.work, source]).returncode and broken("javac failed")
r.run("keygen", "--reader", reader)[0] and broken("no reader's key")


def embedder(role, build):
    key = reader if role == "reader" else r.key
    java = "-Xmx64m", "-XX:TieredStopAtLevel=1", "-cp", f"{r.work}:{tools}", "Queries"
    status, said = r.run(*java, role, build, key, launcher=jdk + "java")
    status and broken(f"{role} failed: {said}")
    return said


def is_shared(build, publisher):
    embedder(publisher, build)
    return "runs shared code" in embedder("reader", build)


is_shared("intel", "whole") or broken("nothing was shared before the revocation")
status, said = r.run("revoke", "pay-1.4.2")
status and broken("revoke failed: " + said)
print("== control: a later build of the revoked release, whose first publisher ends in order")
is_shared("amd", "whole") and broken("it is served")
print("== later builds whose first publisher dies once its code is saved")
# A publisher that is short of CPU time may get its name out first.
served = any(is_shared(f"kind{number}", "dying") for number in range(20))
print(f"expected: each start runs its own code\ngot:      {'one runs shared code' if served else 'that'}")
print(r.run("status")[1])
sys.exit(int(served))
