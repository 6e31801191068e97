import shutil
import signal
import time

from rig import Clients, Rig, case, could_not_run, fingerprint


def main():
    r = Rig(3)
    Clients(r, "128m")("publish", "old", "r", 1, 100)
    time.sleep(32)

    def listed():
        return fingerprint("old") in r.admin("retire", "--unused-for", "30s", "--dry-run").stdout

    if not listed():
        could_not_run("the control, with no node replaced, does not list the build")
    r.kill(2, how=signal.SIGTERM)  # After a crash nobody could tell what it had seen: see last-use-is-lost.
    shutil.rmtree(r.data(2))
    r.restart(2)
    print("control: listed as unused for 30 s\nafter a node was replaced: expected listed True, got", still := listed())
    return not still


case(main)
