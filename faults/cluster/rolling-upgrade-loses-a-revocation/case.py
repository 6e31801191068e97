import threading
from concurrent.futures import ThreadPoolExecutor

from rig import FW, Engine, builds, end, local, main, must, need, node, ready, release, seeded, tool, within

NAMES = "before", "one-new", "lifted", "two-new-old-tool", "two-new", "after"


def case():
    old, cache = release("cd585b2e"), local(0, 1, 2)
    addresses = cache.split(",")
    nodes = [node(address, cache, launcher=old) for address in addresses]
    ready(cache)
    fingerprints = {name: seeded(cache, name, "bad", launcher=old) for name in NAMES}
    instances = {name: Engine(cache, "-Dbuild=" + name, launcher=old).booted() for name in NAMES}
    for instance in instances.values():
        need(instance("get key good") == "bad, not compiled", "an instance took no code")
    is_over, results = threading.Event(), []

    def load(launcher, prefix):
        """Saves batches of another build all along, and gives their prefixes."""
        seeder, saved = Engine(cache, "-Dbuild=busy", launcher=launcher).booted(), []
        while not is_over.wait(0.1):
            saved.append(f"{prefix}{len(saved)}-")
            seeder(f"many {saved[-1]} 5 1000")
            need((said := seeder("save 90000")) == "saved", said)
        return saved

    def expect(what, holds, said=""):
        print("ok:" if holds else "FAILED:", what, " ".join(said.split("\n")))
        results.append(holds)

    def revoke(name, launcher):
        # The earlier tool needs a list of all instances, so beside an upgraded node it says only that it has saved.
        options = ["--expect", "1", "--timeout", "60s"] if launcher == FW else ["--timeout", "1s"]
        status, said = tool("revoke", *options, "--cache", cache, fingerprints[name], launcher=launcher)
        expect(f"{name} is revoked", status == 0 or (launcher == old and "the revocation is saved" in said), said)
        expect("its instance drops the code", within(60, lambda: instances[name]("get key good").startswith("good")))

    def is_revoked(name):
        return any(each["revoked"] for each in builds(cache) if each["fingerprint"] == fingerprints[name])

    def upgrade(i):
        nodes[i].terminate()
        nodes[i].wait()
        nodes[i] = node(addresses[i], cache)
        ready(cache)

    with ThreadPoolExecutor() as pool:
        loads = [pool.submit(load, old, "old"), pool.submit(load, FW, "new")]
        try:
            revoke("before", old)
            upgrade(0)
            revoke("one-new", FW)
            revoke("lifted", FW)
            must("revoke", "--lift", "--cache", cache, fingerprints["lifted"], launcher=old)
            upgrade(1)
            need(within(60, lambda: not is_revoked("lifted")), "the last old node does not heed the lift")
            status, said = tool("revoke", "--cache", cache, fingerprints["lifted"])
            expect("revoke tells of the node that has taken an old lift", status == 1 and "--lift" in said, said)
            revoke("two-new-old-tool", old)
            revoke("two-new", FW)
            upgrade(2)
            revoke("after", FW)
        finally:
            is_over.set()
        saved = [prefix for each in loads for prefix in each.result()]

    for name, options in ("before", ["--lift"]), ("after", ["--lift"]), ("after", ["--lift", "--purge"]):
        status, said = tool("revoke", *options, "--cache", cache, fingerprints[name], launcher=old)
        expect(f"the earlier tool cannot undo {name}", status == 1 and "a revocation is final" in said, said)
    for name in "before", "one-new":
        must("retire", "--cache", cache, fingerprints[name])
    revoked = {each["fingerprint"] for each in builds(cache) if each["revoked"]}
    expect("those builds are revoked, and no other", revoked == set(fingerprints.values()))
    for name in NAMES:
        late = Engine(cache, "-Dbuild=" + name, launcher=old).answered()
        expect(f"an earlier client gets no code of {name}", late("get key good") == "good, compiled")
        end(late.child)
    reader = Engine(cache, "-Dbuild=busy").booted()
    lost = [prefix for prefix in saved if reader(f"many {prefix} 5 1000") != "0 compiled"]
    expect(f"all {len(saved)} batches of the load are there", len(saved) > 2 and not lost, " ".join(lost))
    return all(results)


main(case)
