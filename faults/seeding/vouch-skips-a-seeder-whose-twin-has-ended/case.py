import sys

from rig import Rig, broken, until

r = Rig(sys.argv[1], nodes=1)
r.up()


def entries(name):
    return sum(build["entries"] for build in r.status()["builds"] if name in build["names"])


def start(name):
    """Returns once it follows its build, and that has code."""
    before = seeders()
    seeder = r.spawn(name, "java", "--seed", "--name", name, "--", *r.build(1), "600000", "slow")
    until(lambda: seeders() > before and entries(name), 120, 0.5) or broken("no seeder: " + r.log(name))
    return seeder


def seeders():
    return sum(build["instances"] for build in r.status()["running"])


def stop(seeder):
    seeder.terminate()
    seeder.wait()


def vouches(title, name, stopped):
    pair = [start(name), start(name)]
    stop(pair.pop(stopped))
    if stopped == 0:  # The later one may not have reported yet.
        until(lambda: r.run("vouch", "--name", name)[0] == 0, 60, 0.5)
    status, said = r.run("vouch", "--name", name)
    print(f"== {title}\nexpected: vouch gives 0\ngot:      it gives {status}: {said}")
    pair[0].kill()
    until(lambda: not seeders(), 60, 0.5)
    return status == 0


vouches("control: the earlier of two seeders is stopped", "shop-1.0", 0) or broken("the control failed")
sys.exit(int(not vouches("the later is stopped", "pay-1.0", 1)))
