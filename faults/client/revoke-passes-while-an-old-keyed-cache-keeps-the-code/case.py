import time

from rig import FW, Engine, end, local, main, need, node, ready, release, seeded, tool


def case():
    cache = local(0)
    # The last release whose nodes give code to an instance of 0.5.
    server = node(cache, cache, launcher=release("cd585b2e"))
    ready(cache)
    running = []
    for title, launcher in ("control: one of this release", FW), ("a KeyedCache of 5a990681", release("5a990681")):
        build = seeded(cache, title, "bad")
        engine = Engine(cache, "-Dbuild=" + title, launcher=launcher).booted()
        time.sleep(1)
        need(engine("get key good") == "bad, not compiled", "the instance took no code")
        running.append((title, build, engine))
    server.terminate()
    server.wait()
    node(cache, cache)
    ready(cache)

    def revoke(title, build, engine, timeout):
        status, said = tool("revoke", "--expect", "1", "--timeout", timeout, "--cache", cache, build)
        time.sleep(3)
        got = engine("get key good")
        print(f"== {title}\nexpected: status 0 only if get gives 'good, compiled'")
        print(f"got:      status {status}, '{got}'; {said.splitlines()[-1]}")
        end(engine.child)
        need("revoked " + build in said, "nothing was revoked")
        return status, got

    need(revoke(*running[0], "80s") == (0, "good, compiled"), "the control failed")
    status, got = revoke(*running[1], "10s")
    return status != 0 or got == "good, compiled"


main(case)
