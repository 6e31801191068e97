import os
import subprocess
import sys
import time
from pathlib import Path

from rig import JVM, SERVICE, Rig, broken, until

PACKAGE, MAIN = "org.apache.catalina.startup", "Bootstrap"
r = Rig(sys.argv[1], nodes=1)
r.up()
Path(r.work, "policy").write_text("* unused-for 1s\n")


def with_code():
    return {build["fingerprint"] for build in r.status()["builds"] if build["entries"]}


def seed(release, name, key):
    """Each release has other code, under the name of Tomcat's main class."""
    folder = Path(r.work, f"release{release}")
    if not folder.exists():
        folder.mkdir()
        source = folder / f"{MAIN}.java"
        source.write_text(f"package {PACKAGE};" + (SERVICE % release).replace("Shop", MAIN))
        javac = [os.environ["JAVA_HOME"] + "/bin/javac", "-J-XX:TieredStopAtLevel=1"]
        subprocess.run([*javac, "--release", "17", "-d", folder, source]).returncode and broken("javac failed")
    before = with_code()
    for ms in "1000", "4000", "16000":
        said = r.run("java", "--seed", "--name", name, "--", *JVM, "-cp", str(folder), f"{PACKAGE}.{MAIN}", ms, **key)
        if new := with_code() - before:
            return new.pop()
    return broken("the seeder saved nothing: " + said[1])


def has_a_verdict(said):
    return "would retire" in said or "Warning" in said


def expires_or_warns(title, names, **key):
    older = [seed(release, name, key) for release, name in enumerate(names)][0]
    time.sleep(2)
    until(lambda: has_a_verdict(r.run("expire", "--policy", "policy", "--dry-run", **key)[1]), 60, 1)
    status, said = r.run("expire", "--policy", "policy", **key)
    status == 0 or broken(said)
    print(f"== {title}: {' and then '.join(names)}\nexpected: the first is retired, or a warning\ngot:      {said}")
    return older not in with_code() or "Warning" in said


def key_of(service):
    r.run("keygen", "--service", service, service + ".key")[0] == 0 or broken("keygen failed")
    return {"FLEETWARM_KEY_FILE": service + ".key"}


if not expires_or_warns("control", ["team/cart:3f2a9c1", "team/cart:81be07a"], **key_of("cart")):
    broken("the control failed")
results = [
    expires_or_warns("a service's key", ["team/shop:20270109-3f2a9c1", "team/shop:20270110-81be07a"], **key_of("shop")),
    expires_or_warns("the fleet key", ["pay-2026-12-18-7", "pay-2027-01-10-8"]),
]
sys.exit(int(not all(results)))
