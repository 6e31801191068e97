import json
import sys

from rig import Rig, broken

r = Rig(sys.argv[1], nodes=1)
r.up()


def with_code():
    return {build["fingerprint"] for build in r.status()["builds"] if build["entries"]}


def java(version, heap, options, *arguments):
    *jvm, main = r.build(version)
    return r.run("java", *options, "--", *jvm, heap, main, *arguments)[1]


def seed(version, heap):
    before = with_code()
    for ms in "1000", "4000", "16000":
        said = java(version, heap, ["--seed"], ms)
        if new := with_code() - before:
            return new.pop()
    return broken("the seeder saved nothing: " + said)


def installs(version, heap):
    """An instance runs until it has code or hears of a revocation."""
    for ms in "2000", "8000", "32000":
        said = java(version, heap, ["--stats", "stats.json"], ms, "slow")
        count = json.load(open(r.work + "/stats.json"))["installed_from_cache"]
        if count or "revoked" in said:
            return count
    return broken("the instance got neither code nor a revocation: " + said)


def covers(title, version, is_retired):
    first = seed(version, "-Xmx128m")
    seed(version, "-Xmx4g")
    not is_retired or r.run("retire", first)[0] == 0 or broken("retire failed")
    status = r.run("revoke", first)[0]
    count = installs(version, "-Xmx4g")
    print(f"== {title}\nexpected: revoke fails, or an instance with the other heap has no shared code")
    print(f"got:      revoke gives {status}, and {count} methods have it")
    return status != 0 or count == 0


results = [covers("control: the build has its code", 1, False), covers("the build was retired first", 2, True)]
sys.exit(int(not all(results)))
