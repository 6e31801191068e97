import contextlib
import shutil
import signal
import subprocess
import time

from rig import Clients, Rig, case, fingerprint


def main():
    r = Rig(3, start=False)
    r.small_disk(0, 2000)
    r.restart(*r.members)
    c = Clients(r, "256m")
    assert c("fill", "old", 400, 200_000) == ["400"]
    deadline, ballast = time.time() + 60, r.data(0) / "ballast"
    # A node that lags pulls the chunks first, so its ballast can be there before any entry is.
    while time.time() < deadline and not (
        ballast.exists() and ballast.stat().st_size >= 80_000_000 and r.metric(0, "entries") == 400
    ):
        time.sleep(0.2)
    assert r.metric(0, "entries") == 400
    r.send(signal.SIGSTOP, 0)  # So that it takes no more between the look and the remount.
    time.sleep(0.5)
    subprocess.run(["mount", "-o", f"remount,size={shutil.disk_usage(r.data(0)).used}", r.data(0)], check=True)
    r.send(signal.SIGCONT, 0)

    assert c("fill", "new", 100, 200_000) == ["100"]
    (digest,) = c("publish", "new", "r", 1, 100)
    time.sleep(3)
    exits = [r.nodes[0].poll()]
    r.kill(0)
    r.start(0)
    deadline = time.time() + 60
    while time.time() < deadline and r.nodes[0].poll() is None and r.get(0, "/live")[0] != 200:
        time.sleep(0.2)
    time.sleep(3)
    status = r.admin("retire", fingerprint("old")).returncode
    with contextlib.suppress(TimeoutError):
        r.ready(0, seconds=60)
    exits.append(r.nodes[0].poll())
    fetch = c("ask", "new", digest, 10_000, at=[0])[0]
    print("node 0 has 0 bytes free while its peers save 20 MB; it is restarted, and 80 MB are retired")
    print("  expected: exits [None, None], retire 0, fetch whole")
    print(f"  got:      exits {exits}, retire {status}, fetch {fetch}; {r.free_mb(0)} MB free")
    print(r.log(0))
    return (exits, status, fetch) != ([None, None], 0, "whole")


case(main)
