"""No release before 5a990681 could revoke."""
from rig import Engine, builds, end, local, main, must, node, ready, release, seeded

LIFT, PURGE = ["--lift"], ["--lift", "--purge"]
# The options of each revoke, and what a new instance is then to get.
HISTORIES = {
    "untouched": ([], "old, not compiled"),
    "revoked": ([[]], "own, compiled"),
    "lifted": ([[], LIFT], "old, not compiled"),
    "revoked-again": ([[], LIFT, []], "own, compiled"),
    "purged": ([[], PURGE], "new, not compiled"),
}


def keeps_meanings(commit, cache):
    old = release(commit)
    running = node(cache, cache, launcher=old)
    ready(cache)
    fingerprints = {}
    for name, (history, _) in HISTORIES.items():
        fingerprints[name] = seeded(cache, name, "old", launcher=old)
        for options in history:
            must("revoke", *options, "--cache", cache, fingerprints[name], launcher=old)
    seeded(cache, "purged", "new", launcher=old)
    end(running)
    node(cache, cache)
    ready(cache)

    def is_right(name):
        expected = HISTORIES[name][1]
        engine = Engine(cache, "-Dbuild=" + name).answered()
        got = engine("get key own")
        saves = engine("many later 1 10") and engine("save 10000") == "saved"
        end(engine.child)
        (revoked,) = [each["revoked"] for each in builds(cache) if each["fingerprint"] == fingerprints[name]]
        print(f"{commit}, {name}: expected '{expected}'; got '{got}', revoked {revoked}, saves {saves}")
        return got == expected and revoked == name.startswith("revoked") and saves != revoked

    results = list(map(is_right, HISTORIES))
    print("after a retire, and a revoke of the others:")
    must("retire", "--cache", cache, fingerprints["revoked-again"])
    results.append(is_right("revoked-again"))
    for name in "lifted", "purged":
        must("revoke", "--expect", "0", "--cache", cache, fingerprints[name])
        got = Engine(cache, "-Dbuild=" + name).answered()("get key own")
        print(f"{commit}, {name}: expected 'own, compiled'; got '{got}'")
        results.append(got == "own, compiled")
    return all(results)


main(lambda: all([keeps_meanings("5a990681", local(0)), keeps_meanings("cd585b2e", local(1))]))
