import os
import subprocess
import sys
import time
from pathlib import Path

from rig import JVM, SERVICE, Rig, broken

MAIN = "MainKt"
r = Rig(sys.argv[1], nodes=1)
r.up()
Path(r.work, "policy").write_text("* unused-for 1s\n")


def with_code():
    return {build["fingerprint"] for build in r.status()["builds"] if build["entries"]}


def seed(program, name):
    """Each program has other code, under the name that Kotlin gives to a file Main.kt."""
    folder = Path(r.work, f"program{program}")
    if not folder.exists():
        folder.mkdir()
        source = folder / f"{MAIN}.java"
        source.write_text((SERVICE % program).replace("Shop", MAIN))
        javac = [os.environ["JAVA_HOME"] + "/bin/javac", "-J-XX:TieredStopAtLevel=1"]
        subprocess.run([*javac, "--release", "17", "-d", folder, source]).returncode and broken("javac failed")
    before = with_code()
    for ms in "1000", "4000", "16000":
        said = r.run("java", "--seed", "--name", name, "--", *JVM, "-cp", str(folder), MAIN, ms)
        if new := with_code() - before:
            return new.pop()
    return broken("the seeder saved nothing: " + said[1])


def keeps_both(title, names):
    both = {seed(program, name) for program, name in enumerate(names)}
    time.sleep(2)
    status, said = r.run("expire", "--policy", "policy")
    status == 0 or broken(said)
    print(f"== {title}, named {' and '.join(names)}\nexpected: no build has expired\ngot:      {said}")
    return both <= with_code()


keeps_both("control: two services with the fleet key", ["pay-1.0", "ledger-1.0"]) or broken("the control failed")
sys.exit(int(not keeps_both("two services with the fleet key", ["main", "main"])))
