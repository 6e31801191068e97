import json
import sys

from rig import Rig, broken, release, until

OLD = release("160ad050")
r = Rig(sys.argv[1], nodes=1)
r.up(launcher=OLD)


def java(name, flag, options, *arguments):
    *jvm, main = r.build(1)
    return "java", "--name", name, *options, "--", *jvm, flag, main, *arguments


def revoke_before_any_code(name):
    """With -Xbatch a seeder gives its name and saves no code, as does one that is killed early."""
    seeder = r.spawn(name, *java(name, "-Xbatch", ["--seed"], "600000", "idle"), launcher=OLD)
    until(lambda: name in r.names(launcher=OLD), 300) or broken("the seeder gave no name: " + r.log(name))
    seeder.kill()
    seeder.wait()
    status, said = r.run("revoke", name, launcher=OLD)
    status == 0 and "revoked every later build named" in said or broken(said)


def installs(name):
    """The release is seeded with another heap, and an instance runs until it has code or hears of a revocation."""
    r.run(*java(name, "-Xmx4g", ["--seed"], "1500"), launcher=OLD, timeout=600)
    for ms in 2000, 8000, 32000:
        said = r.run(*java(name, "-Xmx4g", ["--stats", "stats.json"], str(ms), "slow"), launcher=OLD)[1]
        count = json.load(open(r.work + "/stats.json"))["installed_from_cache"]
        if count or "revoked" in said:
            return count
    return broken("the instance got neither code nor a revocation: " + said)


for name in "shop-1", "shop-2":
    revoke_before_any_code(name)
r.stop(0)
r.up(launcher=OLD)
before = installs("shop-1")
print(f"== control: a restart on 160ad050\nexpected: no shared code\ngot:      {before} methods have it")
before == 0 or broken("the control failed")
r.stop(0)
r.up()
after = installs("shop-2")
print(f"== an upgrade\nexpected: no shared code\ngot:      {after} methods have it")
after or installs("shop-3") or broken("a name that was never revoked gets no code")
sys.exit(int(after > 0))
