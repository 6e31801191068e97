import subprocess
import time

from rig import BIN, Engine, FW, builds, cluster, local, main, must, need, spawn, tool, within


def case():
    cache = local(0, 1, 2)
    cluster(cache)
    with open("Fees.java", "w") as out:
        out.write('public class Fees { public static String handle(String r) { return "fee " + r.length() * 29; } }')
    need(subprocess.call([BIN + "javac", "--release", "17", "-d", "guest", "Fees.java"]) == 0, "javac failed")

    def retire_all():
        for build in builds(cache):
            if build["entries"]:
                must("retire", "--cache", cache, build["fingerprint"])

    def has_code():
        return tool("inspect", "--cache", cache, "--name", "fees", "Fees.handle")[0] == 0

    def seeder(is_retired):
        child = spawn(
            [FW, "replay", "--cache", cache, "--seed", "--name", "fees", "-cp", "guest", "Fees"],
            "seeder.log",
            stdin=subprocess.PIPE,
            stdout=subprocess.DEVNULL,
            bufsize=0,
        )
        child.stdin.write(b"request\n" * 50000)
        need(within(20, has_code), "the seeder saved nothing")
        if is_retired:
            retire_all()
        child.stdin.write(b"request\n" * 50000)
        time.sleep(7 if is_retired else 0)
        child.stdin.close()
        return child.wait(60) == 0, has_code()

    def embedder(is_retired):
        engine = Engine(cache).booted()
        engine("many key 20 1000")
        need(within(20, lambda: engine.stat("published_saved") == 20), "the embedder saved nothing")
        if is_retired:
            retire_all()
        engine("get last x")
        time.sleep(7 if is_retired else 0)
        passes = engine("save 20000") == "saved"
        engine.close()
        reader = Engine(cache).booted()
        time.sleep(0.5)
        has_all = reader.stat("entries_received") == 21
        reader.close()
        return passes, has_all

    is_right = True
    for title, run in ("replay --seed", seeder), ("KeyedCache.save", embedder):
        retire_all()
        control = run(False)
        retire_all()
        got = run(True)
        print(f"{title}: expected that it passes only if the cache has its code")
        print("  control, with no retire: passes %s, the cache has its code %s" % control)
        print("  got, after a retire:     passes %s, the cache has its code %s" % got)
        need(control == (True, True), "the control failed")
        is_right &= got != (True, False)
    print("the seeders said:", repr(open("seeder.log").read()))
    return is_right


main(case)
