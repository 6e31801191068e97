import json
import os
import subprocess
import sys
import time

from rig import JVM, Rig, broken, until


def must(r, *words):
    code, said = r.run(*words)
    code == 0 or broken(" ".join(words) + " failed: " + said)


def old_code_returns(offset, is_full):
    r = Rig(sys.argv[1], offset=offset)
    source = os.path.dirname(os.path.abspath(__file__)) + "/Shop.java"
    subprocess.run([os.environ["JAVA_HOME"] + "/bin/javac", "-d", r.work + "/shop", source], check=True)
    shop = [*JVM, "-cp", r.work + "/shop", "Shop"]
    r.up(*["--build-quota", "30K"] * is_full)  # Its first entries fill the build.
    seeder = r.spawn(
        "seeder",
        "java",
        "--auto-seed",
        "--name",
        "pay-1",
        "--while",
        "sleep 1",
        "--program",
        "Shop,*",
        "--",
        *shop,
        "120000"
    )
    until(lambda: r.names().get("pay-1"), 30) or broken("nothing was seeded: " + r.log("seeder"))
    open(r.work + "/more", "w").close()
    time.sleep(8)
    must(r, "revoke", "pay-1")
    until(lambda: "is revoked" in r.log("seeder"), 10) or broken("the seeder did not hear of it")
    time.sleep(3)
    must(r, "revoke", "--lift", "--purge", "pay-1")
    time.sleep(5)
    held = sum(build["entries"] for build in r.status()["builds"])
    seeder.kill()
    must(r, "java", "--auto-seed", "--program", "Shop,*", "--stats", "stats.log", "--", *shop, "3000")
    stats = json.loads(r.log("stats"))
    print("expected: after the purge the cache has 0 entries, and the next instance gets 0 and is a seeder")
    print(
        "got:      the cache has %d entries, and the next instance got %d, installed %d and is a(n) %s"
        % (held, stats["entries_received"], stats.get("installed_from_cache", 0), stats["role"])
    )
    r.close()
    return held > 0


print("== control: the cache has room")
old_code_returns(0, is_full=False) and broken("the control failed")
print("== the build has reached its quota while it was seeded")
sys.exit(int(old_code_returns(10, is_full=True)))
