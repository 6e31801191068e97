import signal
import time

from rig import Engine, Link, builds, children, end, hidden_cluster, local, main, need, tool, within


def case():
    cache, proxy = local(0), local(1)
    hidden_cluster(cache)
    node, link, known, verdicts = children[0], Link(proxy, cache), set(), []

    def instance(through):
        """Each is the only instance of a new build."""
        build = f"-Dbuild={len(known)}"
        seeder = Engine(cache, build).booted()
        seeder("get key bad")
        need(seeder("save 20000") == "saved", "nothing was saved")
        seeder.close()
        (fingerprint,) = {each["fingerprint"] for each in builds(cache)} - known
        known.add(fingerprint)
        engine = Engine(through, build).booted()
        time.sleep(1)
        need(engine("get key good") == "bad, not compiled", "the instance took no code")
        return engine, fingerprint

    def expect(title, wanted, words, *arguments):
        status, said = tool("revoke", "--timeout", "3s" if wanted else "30s", "--cache", cache, *arguments)
        print(f"== {title}\nexpected: status {wanted} and '{words}'\ngot:      status {status}; {said}")
        verdicts.append(status == wanted and words in said)

    engine, build = instance(cache)
    end(engine.child)
    expect("killed, with no proxy", 0, "0 of 0", build)

    engine, build = instance(proxy)
    engine.close()
    expect("closed, behind a proxy", 0, "0 of 0", build)

    engine, build = instance(proxy)
    engine.child.terminate()
    engine.child.wait()
    expect("ended by SIGTERM, behind a proxy", 0, "0 of 0", build)

    engine, build = instance(proxy)
    link.cut()
    expect("the proxy has closed its connection", 1, "0 of 1", build)
    need(engine("get key good") == "bad, not compiled", "it was not cut off")
    link.mend()
    expect("it is back", 0, "1 of 1", build)

    engine, build = instance(proxy)
    link.cut()
    end(engine.child)
    expect("it has died unseen", 1, "--ended 127.0.0.1", build)
    expect("the operator names another host", 1, "0 of 1", "--ended", "127.0.0.2", build)
    expect("the operator names its host", 0, "0 of 0", "--ended", "127.0.0.1", build)

    engine, build = instance(cache)
    node.send_signal(signal.SIGSTOP)
    need(within(60, lambda: engine.stat("cache_reachable") == 0), "it did not give its node up")
    engine.child.send_signal(signal.SIGSTOP)
    node.send_signal(signal.SIGCONT)
    time.sleep(5)
    expect("it has hung up on a silent node, and is frozen", 1, "0 of 1", build)
    return all(verdicts)


main(case)
