import time

from rig import FW, Engine, cluster, end, local, main, need, release, seeded, tool


def case():
    cache = local(0)
    cluster(cache)

    def is_truthful(title, launcher):
        build = seeded(cache, title, "bad")
        engine = Engine(cache, "-Dbuild=" + title, launcher=launcher).booted()
        time.sleep(1)
        need(engine("get key good") == "bad, not compiled", "the instance took no code")
        status, said = tool("revoke", "--expect", "1", "--cache", cache, build)
        time.sleep(3)
        got = engine("get key good")
        print(f"== {title}\nexpected: status 0 only if get gives 'good, compiled'")
        print(f"got:      status {status}, '{got}'; {said.splitlines()[-1]}")
        end(engine.child)
        return status != 0 or got == "good, compiled"

    need(is_truthful("control: one of this release", FW), "the control failed")
    return is_truthful("a KeyedCache of 5a990681", release("5a990681"))


main(case)
