import subprocess
import time

from rig import BIN, FW, cluster, local, main, metric, must, need, page, spawn, within

ROUTINES = 40


def case():
    cache = local(0)
    cluster(cache)
    with open("Fees.java", "w") as out:
        out.write("public class Fees {\n  interface Step { long of(long x); }\n  static final Step[] STEPS = {\n")
        out.write(
            "".join(
                f"    new Step() {{ public long of(long x) {{ return x * {i + 2}; }} }},\n" for i in range(ROUTINES)
            )
        )
        out.write("  };\n  public static String handle(String request) {\n    long sum = 0;\n")
        out.write('    for (Step step : STEPS) sum += step.of(request.length());\n    return "fee " + sum;\n  }\n}\n')
    need(subprocess.call([BIN + "javac", "--release", "17", "-d", "guest", "Fees.java"]) == 0, "javac failed")
    must("replay", "--cache", cache, "--seed", "--name", "fees", "-cp", "guest", "Fees", input="request\n" * 100000)

    def serve(address):
        spawn([FW, "serve", "--cache", cache, "--listen", address, "-cp", "guest", "Fees"], "serve.log")
        need(within(30, lambda: count(address, "entries_received") >= ROUTINES), "no code came")

    def count(address, name):
        return round(metric(address, "fleetwarm_instance_" + name))

    def traffic(address):
        before = count(address, "installed_from_cache"), count(address, "compiled_locally")
        for _ in range(100):
            need(page(address, "/handle", b"request").startswith("fee"), "no answer")
            time.sleep(0.05)
        return count(address, "installed_from_cache") - before[0], count(address, "compiled_locally") - before[1]

    def after_a_lift(address, has_run):
        serve(address)
        need(not has_run or traffic(address)[0] >= ROUTINES, "the instance did not start warm")
        must("revoke", "--cache", cache, "fees")
        time.sleep(2)
        must("revoke", "--lift", "--cache", cache, "fees")
        time.sleep(4)
        return traffic(address)

    control, got = after_a_lift(local(1), False), after_a_lift(local(2), True)
    print(f"expected, as neither had a request while it was revoked: at least {ROUTINES} routines from the cache")
    print("control, which had installed nothing before: %d from the cache, %d compiled" % control)
    print("got, where the code had run: %d from the cache, %d compiled" % got)
    need(control[0] >= ROUTINES / 2, "the control failed")
    return got[0] >= ROUTINES / 2


main(case)
