import subprocess

import rig
from rig import LIB, Engine, builds, cluster, local, main, must, need


def saves(cache, build, key):
    engine = Engine(cache, "-Dbuild=" + build).booted()
    engine(f"get {key} code")
    got = engine("save 20000")
    engine.close()
    return got


def case():
    old = subprocess.run([LIB + "/../release", "5a990681"], stdout=subprocess.PIPE, text=True).stdout.strip()
    need(old, "5a990681 does not build")
    cache = local(0)
    (node,) = cluster(cache)
    need(saves(cache, "purged", "a") == "saved", "nothing was saved")
    build = builds(cache)[0]["fingerprint"]
    must("revoke", "--cache", cache, build)
    must("revoke", "--lift", "--purge", "--cache", cache, build)
    need(saves(cache, "purged", "b") == "saved", "the control before the rollback failed")
    node.terminate()
    node.wait()
    rig.FW = old
    cluster(cache)
    need(saves(cache, "other", "c") == "saved", "the control, a build that was never purged, failed")
    got = saves(cache, "purged", "c")
    print(f"expected: saved\ngot:      {got}")
    return got == "saved"


main(case)
