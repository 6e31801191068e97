import sys

from fleet import Fleet, until
from rig import broken

f = Fleet(sys.argv[1], beside_agent=False)
f.rig.up()
# Two builds, which differ in a flag.
BUILDS = {"control": ("-XX:MaxInlineLevel=14",), "trigger": ()}


def start(build, suffix):
    f.start(build + suffix, "--auto-seed", "--program", "Mart", "--name", build, jvm=BUILDS[build])
    return build + suffix


def is_seeded_anew(build, end):
    """The runbook's steps for bad code, and then the restart that the seeder asks for."""
    for words in ["revoke"], ["revoke", "--lift", "--purge"]:
        code, said = f.rig.run(*words, build)
        if code:
            broken(said)
    end(build + "-old")
    new = [start(build, "-a"), start(build, "-b")]
    chosen = until(lambda: f.seeders(*new), 30)
    print(f"== {build}: revoke, purge, {end.__name__} the old seeder, and start two instances")
    print("expected: they seed the build anew")
    print(f"got:      seeders {chosen}, and {f.rig.names().get(build, 0)} entries", flush=True)
    for name in new:
        f.kill(name)
    return chosen


f.send("buy")
if not all(map(f.is_done, [start(build, "-old") for build in BUILDS])):
    broken("a first seeder did not finish")
if not is_seeded_anew("control", f.kill):
    broken("nobody seeds after a purge even if the old seeder ends without a word")
sys.exit(0 if is_seeded_anew("trigger", f.stop) else 1)
