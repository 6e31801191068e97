import fcntl
import os
import signal
import sys
import time

from rig import JVM, Rig, broken, until

BIN = os.environ["JAVA_HOME"] + "/bin/"
SOURCE = os.path.dirname(os.path.abspath(__file__)) + "/../revoke-misses-a-draining-instance/Till.java"
r = Rig(sys.argv[1], nodes=1)
r.up()
r.run("-d", "till", SOURCE, launcher=BIN + "javac")
signal.signal(signal.SIGIO, signal.SIG_IGN)


class SlowFile:
    """A root on a disk that stalls: whoever opens a leased file waits, for 45 s at most."""

    def __init__(self, name):
        with open(f"{r.work}/{name}", "w") as file:
            file.write(name)
        self.file = open(f"{r.work}/{name}")

    def stall(self):
        try:
            fcntl.fcntl(self.file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
            return True
        except BlockingIOError:
            return False

    def is_awaited(self):
        return fcntl.fcntl(self.file, fcntl.F_GETLEASE) != fcntl.F_WRLCK


def is_right(name, is_chosen):
    """None if the instance was chosen before it had code."""
    root, installs = SlowFile(name), f"{r.work}/{name}.installs"
    till = [*JVM, "-cp", "till", "Till"]
    r.run("java", "--seed", "--name", name, "--code", name, "--", *till, "1500")
    if is_chosen:
        r.run("reseed", name)[0] == 0 or broken("reseed failed")
    open(installs, "w").close()
    logging = f"-Xlog:nmethod+install:file={installs}:none:filecount=0"
    # With its options in the variable it bids only after 5 s, and so has its code first.
    options = f"{'--auto-seed' if is_chosen else ''} --name {name} --code {name}"
    java = os.path.dirname(r.launcher) + "/bin/java"
    how = dict(launcher=java, FLEETWARM_OPTIONS=options, FLEETWARM_JAVA_HOME=os.environ["JAVA_HOME"])
    child = r.spawn(name, logging, *till, "600000", "slow", **how)

    def has_code():
        """The traffic is too slow for its own C2."""
        rows = map(str.split, r.run(str(child.pid), "Compiler.codelist", launcher=BIN + "jcmd")[1].splitlines())
        return any(row[1:4] == ["4", "0", "Till.basket(I)J"] for row in rows)

    def has_installed():
        return any(") Till.basket(" in line and "entry point" in line for line in open(installs))

    def seeds():
        return "chosen to seed" in r.log(name)

    try:
        until(lambda: has_installed() or seeds(), 120) or broken("the instance took no code: " + r.log(name))
        until(root.stall, 60) or broken("the root stays open")
        if not has_installed() or seeds():
            return None
        if is_chosen:
            until(lambda: root.is_awaited() or seeds(), 120) or broken("the instance was not chosen")
        status, said = r.run("revoke", name)
        time.sleep(2)
        keeps = not until(lambda: not has_code(), 8 if is_chosen else 60, step=2)
        child.poll() is None or broken("the instance has ended")
        print("== chosen to seed" if is_chosen else "== control: not chosen")
        print(f"expected: status 0, and no shared code\ngot:      status {status}, shared code {keeps}; {said}")
        return status == 0 and not keeps
    finally:
        child.kill()
        root.file.close()


is_right("control", False) or broken("the control failed")
for attempt in range(8):
    verdict = is_right(f"case{attempt}", True)
    if verdict is not None:
        sys.exit(int(not verdict))
broken("each instance was chosen before it had code")
