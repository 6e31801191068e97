import signal
import time

from rig import Engine, Link, builds, children, hidden_cluster, local, main, need, ready, tool

COUNT = 3


def case():
    cache = local(0, 1, 2)
    hidden_cluster(cache)
    # The proxy only spares the two minutes after which a node closes a silent connection.
    first, link, fingerprints = children[0], Link(local(3), local(1)), []

    def seed(build):
        seeder = Engine(cache, build).booted()
        seeder("get key bad")
        need(seeder("save 20000") == "saved", "nothing was saved")
        seeder.close()
        fingerprints.extend({each["fingerprint"] for each in builds(cache)} - set(fingerprints))

    def start_and_freeze(addresses, build):
        engines = [Engine(addresses, build, main="Near").booted() for _ in range(COUNT)]
        time.sleep(2)
        for engine in engines:
            need(engine("get key good") == "bad, not compiled", "an instance took no code")
            engine.child.send_signal(signal.SIGSTOP)

    seed("-Dbuild=control")
    seed("-Dbuild=trial")
    start_and_freeze(local(3), "-Dbuild=control")
    first.send_signal(signal.SIGSTOP)
    start_and_freeze(local(0, 3), "-Dbuild=trial")
    time.sleep(2)
    first.send_signal(signal.SIGCONT)
    link.cut()
    ready(cache)
    time.sleep(8)

    def counts_all(title, fingerprint):
        status, said = tool("revoke", "--timeout", "3s", "--cache", cache, fingerprint)
        print(f"== {title}\nexpected: status 1 and '0 of {COUNT}'\ngot:      status {status}; {said}")
        return status == 1 and f"0 of {COUNT}" in said

    need(counts_all("control", fingerprints[0]), "the control failed")
    return counts_all("a node was paused while they started", fingerprints[1])


main(case)
