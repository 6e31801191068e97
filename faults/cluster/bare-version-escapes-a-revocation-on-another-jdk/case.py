import os
import subprocess
import sys
from pathlib import Path

from rig import Rig, broken, until

NAME = "v42"
r = Rig(sys.argv[1], nodes=1)
r.up()
r.run("keygen", "--key-file", r.key, "--service", "shop", "shop.key")[0] == 0 or broken("keygen failed")
r.env["FLEETWARM_KEY_FILE"] = r.work + "/shop.key"


def jdk_tool(name, *words):
    command = [f"{os.environ['JAVA_HOME']}/bin/{name}", "-J-XX:TieredStopAtLevel=1", *words]
    subprocess.run(command, cwd=r.work).returncode and broken(name + " failed")


def with_code():
    return {build["fingerprint"]: build for build in r.status()["builds"] if build["entries"] and build["names"]}


def is_revoked(title, collector, **java):
    """Of the build of a seeder of the release, which may hear of that before it has saved any code."""
    before = with_code().keys()
    words = "java", "--seed", "--name", NAME, "--", collector, *r.build(1)[1:], "600000", "slow"
    log = "seeder-" + Path(java.get("JAVA_HOME", "first")).name
    seeder = r.spawn(log, *words, **java)

    def has_saved_or_stopped():
        return with_code().keys() - before or "its build is revoked" in r.log(log)

    until(has_saved_or_stopped, 120, 1) or broken("the seeder has neither saved nor stopped")
    seeder.kill()
    revoked = all(build["revoked"] for fingerprint, build in with_code().items() if fingerprint not in before)
    print(f"== {title}\ngot:      its build is {'revoked' if revoked else 'served'}")
    return revoked


def linked(folder, *more):
    modules = ",".join(["java.instrument", "java.management", "jdk.unsupported", *more])
    jdk_tool("jlink", "-p", "module", "--add-modules", modules, "--output", folder)
    return {"JAVA_HOME": f"{r.work}/{folder}"}


Path(r.work, "module-info.java").write_text("module com.vendor.tooling { exports tooling; }")
Path(r.work, "Tool.java").write_text("package tooling; public class Tool {}")
jdk_tool("javac", "-d", "module", "module-info.java", "Tool.java")

is_revoked("the release's first build", "-XX:+UseSerialGC") and broken("it is revoked already")
r.run("revoke", NAME, "--expect", "0")[0] == 0 or broken("revoke failed")
print(f"expected: after 'revoke {NAME}', each later build is revoked")
is_revoked("control: a JDK of the usual modules", "-XX:+UseG1GC", **linked("usual")) or broken("the control failed")
vendors = linked("vendors", "com.vendor.tooling")
sys.exit(int(not is_revoked("a JDK with one more, which the service never uses", "-XX:+UseG1GC", **vendors)))
