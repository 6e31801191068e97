import fcntl
import os
import time

from rig import Clients, Rig, case, could_not_run, fingerprint, spawn


def full_pipe():
    """Whoever writes to it waits for the reader."""
    reader, writer = os.pipe()
    os.write(writer, b"\n" * fcntl.fcntl(writer, 1032))  # F_GETPIPE_SZ
    return reader, writer


def publish_everywhere(r, c, build, entries):
    """A node that lags would see the builds used in another order."""
    digest = c("publish", build, "r", 1, 100)[0]
    while not all(r.metric(slot, "entries") == entries for slot in range(3)):
        time.sleep(0.1)
    return digest


def trial(r, c, prefix, used):
    """Returns whether the oldest of three builds is kept. It is retired last."""
    builds = [f"{prefix}{i}" for i in range(3)]
    digests = [publish_everywhere(r, c, build, 1 + i) for i, build in enumerate(builds)]

    def holds(i):
        """A fetch by name is no use of the build."""
        outcome, _, *found = c("fetch", builds[i], digests[i], 30_000)
        assert outcome == "whole"
        return bool(found)

    reader, writer = full_pipe()
    retire = spawn(
        r.cli, "retire", "--cache", r.cache(), "--key-file", r.key, "--one-service", "--keep-last", 1, stdout=writer
    )
    os.close(writer)
    while holds(1):
        assert retire.poll() is None
        time.sleep(0.1)
    if used:
        assert digests[0] in c("fetch", builds[0], "r", 30_000)
    said = os.fdopen(reader).read().strip()
    assert retire.wait() == 0 and f"retired {fingerprint(builds[1])}" in said and holds(2), said
    kept = holds(0)
    print("used during the retire:" if used else "control, not used:", f"expected kept {used}, got {kept}\n{said}")
    assert r.admin("retire", "--keep-last", 0).returncode == 0
    return kept


def main():
    r = Rig(3)
    c = Clients(r, "128m")
    return could_not_run("the control was kept") if trial(r, c, "control", False) else not trial(r, c, "b", True)


case(main)
