import subprocess
import time

from rig import BIN, FW, cluster, local, main, metric, must, need, spawn, tool, within

REQUESTS = "request\n" * 50000


def case():
    cache = local(0)
    cluster(cache)
    with open("Fees.java", "w") as out:
        out.write('public class Fees { public static String handle(String r) { return "fee " + r.length() * 29; } }')
    need(subprocess.call([BIN + "javac", "--release", "17", "-d", "guest", "Fees.java"]) == 0, "javac failed")
    seed = ["replay", "--cache", cache, "--seed", "--name", "fees", "-cp", "guest", "Fees"]

    def second_seeder(is_withdrawn):
        child = spawn([FW, *seed], "seeder.log", stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, bufsize=0)
        need(within(60, lambda: metric(cache, "fleetwarm_node_instances")), "the seeder does not follow")
        time.sleep(3)
        child.stdin.write(REQUESTS.encode())
        time.sleep(3)
        if is_withdrawn:
            must("revoke", "--cache", cache, "fees")
            must("retire", "--cache", cache, "fees")
            time.sleep(4)
        child.stdin.close()
        status = child.wait(60)
        has_code = tool("inspect", "--cache", cache, "--name", "fees", "Fees.handle")[0] == 0
        print(f"== revoked and retired: {is_withdrawn}\nexpected: status 0 only if the cache has the code")
        print(f"got:      status {status}, the cache has the code: {has_code}")
        return status == 0, has_code

    must(*seed, input=REQUESTS)
    need(second_seeder(False) == (True, True), "the control failed")
    got = second_seeder(True)
    print("the seeders said:", repr(open("seeder.log").read()))
    return got != (True, False)


main(case)
