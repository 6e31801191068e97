import os
import subprocess
import sys
import time
from pathlib import Path

from rig import Rig, broken, release

SOURCE = """
public class Shop {
  static long price(long x) { return (x * 31 + %d) ^ (x >>> 7); }
  static long basket(int n) { long s = 0; for (int i = 0; i < n; i++) s += price(s + i); return s; }
  public static void main(String[] a) {
    long s = 0;
    for (int i = 0; i < 40000; i++) s += basket(50);
    System.out.println(s);
  }
}
"""
OLD = release("160ad050")
r = Rig(sys.argv[1], nodes=1)
r.up()
Path(r.work, "policy").write_text("* unused-for 1s\n")


def builds(name):
    return [build for build in r.status()["builds"] if build["entries"] and name in build["names"]]


def run(service, version, launcher, *options):
    folder = Path(r.work, f"classes{version}")
    if not folder.exists():
        folder.mkdir()
        (folder / "Shop.java").write_text(SOURCE % version)
        javac = [os.environ["JAVA_HOME"] + "/bin/javac", "-J-XX:TieredStopAtLevel=1", "--release", "17"]
        subprocess.run([*javac, "-d", folder, folder / "Shop.java"]).returncode and broken("javac failed")
    return r.run("run", *options, "--name", f"{service}-{version}.0", "-cp", str(folder), "Shop", launcher=launcher)


def seed(service, version, launcher):
    status, said = run(service, version, launcher, "--seed")
    status == 0 and builds(f"{service}-{version}.0") or broken("the seeder saved nothing: " + said)


def keeps_the_newest(title, service, first):
    seed(service, 1, first)
    seed(service, 2, r.launcher)
    seed(service, 1, r.launcher)
    time.sleep(2)
    status, said = r.run("expire", "--policy", "policy")
    status == 0 or broken(said)
    print(f"== {title}, then release 2 and a rollback to 1\nexpected: {service}-2.0 stays\ngot:      {said}")
    return bool(builds(f"{service}-2.0"))


def stays_revoked(title, service, first, later):
    seed(service, 1, first)
    status = r.run("revoke", f"{service}-1.0")[0]
    run(service, 1, later, "--seed")
    served = [build["entries"] for build in builds(f"{service}-1.0") if not build["revoked"]]
    print(f"== {title}\nexpected: revoke fails, or no build of the release has entries that are served")
    print(f"got:      revoke gives {status}, and they have {served}")
    return status != 0 or not served


results = [
    keeps_the_newest("control: release 1 on this runtime", "shop", r.launcher),
    keeps_the_newest("release 1 on 160ad050", "pay", OLD),
    stays_revoked("control: revoked on 160ad050, and then seeded on this runtime", "cart", OLD, r.launcher),
    stays_revoked("revoked on this runtime, and then seeded on 160ad050", "till", r.launcher, OLD),
]
sys.exit(int(not all(results)))
