import hashlib
import os
import subprocess
import sys

from rig import Rig, broken, until

r = Rig(sys.argv[1], nodes=3)
r.up()
home = os.path.dirname(r.launcher)
home += "/target/fleetwarm" if os.path.exists(home + "/pom.xml") else ""
tools, jdk = home + "/lib/tools/*", os.environ["JAVA_HOME"] + "/bin/"
source = os.path.join(os.path.dirname(os.path.abspath(__file__)), "Queries.java")
subprocess.run([jdk + "javac", "-cp", tools, "-d", r.work, source]).returncode and broken("javac failed")


def embedder(build, *gate):
    java = "-Xmx64m", "-XX:TieredStopAtLevel=1", "-cp", f"{r.work}:{tools}", "Queries"
    return r.spawn(build, *java, build, *gate, launcher=jdk + "java")


def ends(process):
    process.wait(120) and broken("an embedder failed")


def command(verb, build):
    return r.run(verb, hashlib.sha256(build.encode()).hexdigest())


def insist(verb, build):
    until(lambda: command(verb, build)[0] == 0, 120, 1) or broken(f"{verb} of {build} failed")


def is_held(title, build):
    status, said = until(lambda: (end := command("retire", build)) and (not end[0] or "pinned" in end[1]) and end, 120)
    print(f"== {title}\nexpected: retire is refused, as the release is pinned\ngot:      {status}: {said}")
    return status != 0


for build in "pinned", "restarted", "running":
    ends(embedder(build))
running = embedder("running", r.work + "/go")
until(lambda: "warm" in r.log("running"), 120) or broken("no warm start")
insist("retire", "restarted")
insist("retire", "running")
insist("pin", "pinned")
ends(embedder("restarted"))
open(r.work + "/go", "w").close()
ends(running)
is_held("control: a retired build that a new process has saved again", "restarted") or broken("the control failed")
sys.exit(int(not is_held("one that a process from before the retire has saved again", "running")))
