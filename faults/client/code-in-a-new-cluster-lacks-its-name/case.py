import json
import subprocess
from pathlib import Path

from rig import JAVA, Rig, case, could_not_run, fingerprint, spawn


def embedder(r, build):
    java = JAVA, "-Xmx128m", "-XX:TieredStopAtLevel=1", "-cp", f"{r.cli.parent}/lib/tools/*"
    words = Path(__file__).with_name("Queries.java"), r.cache(), r.key, build
    return spawn(*java, *words, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)


def save(process, key):
    print(key, file=process.stdin)
    assert process.stdout.readline(), "the embedder has ended"


def main():
    r = Rig(3)
    running = embedder(r, "running")
    save(running, "one")
    r.wipe(*r.members)
    r.restart(*r.members)
    save(running, "two")
    save(embedder(r, "control"), "three")
    assert any(r.admin("revoke", "pay-1.4.2").returncode == 0 for _ in range(10)), "revoke failed"
    builds = {build["fingerprint"]: build for build in json.loads(r.admin("status", "--json").stdout)["builds"]}
    if not builds[fingerprint("control")]["revoked"]:
        could_not_run("the control, which began in the new cluster, is not revoked")
    build = builds[fingerprint("running")]
    print("expected: the build of the older process is revoked too")
    print(f"got:      revoked: {build['revoked']}, names: {build['names']}")
    return not build["revoked"]


case(main)
