import os
import subprocess

from rig import BIN, FW, builds, cluster, local, main, need


def case():
    cache = local(0)
    cluster(cache)
    with open("Fees.java", "w") as out:
        out.write('public class Fees { public static String handle(String r) { return "fee " + r.length() * 29; } }')
    need(subprocess.call([BIN + "javac", "--release", "17", "-d", "guest", "Fees.java"]) == 0, "javac failed")
    os.mkdir("guest/uploads")
    # Root may list any folder, so it gives that up.
    as_user = ["setpriv", "--bounding-set", "-dac_override,-dac_read_search"] if os.getuid() == 0 else []

    def seed(mode):
        os.chmod("guest/uploads", mode)
        done = subprocess.run(
            [*as_user, FW, "replay", "--cache", cache, "--seed", "--name", "fees", "-cp", "guest", "Fees"],
            input="request\n" * 100000,
            capture_output=True,
            text=True,
            timeout=60,
        )
        os.chmod("guest/uploads", 0o755)
        return (
            done.returncode,
            sum(build["entries"] for build in builds(cache)),
            done.stderr.strip().replace(os.getcwd(), "."),
        )

    got, control = seed(0o311), seed(0o755)
    print("expected: a seeder exits with 0 only if the cache has its code")
    print("control: exit %d, %d entries %s" % control)
    print("got, beside a folder that may be entered and not listed: exit %d, %d entries; %s" % got)
    need(control[0] == 0 and control[1] > 0, "the control failed")
    return got[0] != 0 or got[1] > 0


main(case)
