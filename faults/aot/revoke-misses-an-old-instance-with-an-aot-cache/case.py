import os
import re
import subprocess
import sys

from rig import JVM, Rig, broken, release, until

earlier = release("5a990681")
r = Rig(sys.argv[1], nodes=1)
r.up()


def is_believable(version, launcher):
    r.build(version)
    jar, folder = f"{r.work}/{version}.jar", f"{r.work}/fetched{version}"
    classes = f"{r.work}/build{version}"
    subprocess.run([os.environ["JAVA_HOME"] + "/bin/jar", "cfe", jar, "Shop", "-C", classes, "Shop.class"], check=True)
    service = ["--", *JVM, "-jar", jar]
    said = r.run("java", "--seed", "--batch", "--aot", f"{r.work}/made{version}", *service, "1500", launcher=launcher)[
        1
    ]
    published = re.search("[0-9a-f]{64}", said) or broken(said)

    def has_fetched():
        """It gives up after 3 s of silence, as on a busy machine."""
        r.run("prepare", "--aot", folder, "--fetch", *service, launcher=launcher)
        return os.path.exists(f"{folder}/fleetwarm.aot")

    until(has_fetched, 120) or broken("no AOT cache was fetched")
    instance = r.spawn("instance", "java", "--aot", folder, *service, "600000", "slow", launcher=launcher)
    until(lambda: "1 of 1 instances are warm" in r.run("status")[1], 60) or broken("the instance did not get warm")
    folder in open(f"/proc/{instance.pid}/maps").read() or broken("the instance does not use the AOT cache")
    if launcher is None:
        # It may not have asked for the file's build yet. It has once the file is gone.
        r.run("revoke", "--timeout", "0s", published[0])
        until(lambda: not os.path.exists(f"{folder}/fleetwarm.aot"), 120)
    code, said = r.run("revoke", published[0])
    print(f"expected: revoke gives 1, as an instance runs from the file\ngot:      {code}: {said}")
    instance.terminate()
    instance.wait()
    return code == 1


print("== control: an instance of this release")
is_believable(1, None) or broken("the control failed")
print("== an instance of 5a990681")
sys.exit(int(not is_believable(2, earlier)))
