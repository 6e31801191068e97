import shutil
import subprocess
import time

from rig import Clients, Rig, case, could_not_run, fingerprint


def trial(restarts):
    r = Rig(1, start=False)
    r.small_disk(0, 2000)
    r.restart(0)
    c = Clients(r, "256m")
    assert c("fill", "old", 200, 200_000) == ["200"] and c("fill", "kept", 200, 200_000) == ["200"]
    r.kill(0)
    r.restart(0)  # All is in tables now.
    r.kill(0)
    (r.data(0) / "ballast").unlink()  # As in a folder of e0f0cbc.
    size = shutil.disk_usage(r.data(0)).used + (500 << 20)
    subprocess.run(["mount", "-o", f"remount,size={size}", r.data(0)], check=True)
    r.restart(0)
    assert ", but full: " in r.admin("status").stdout

    assert r.admin("retire", fingerprint("old")).returncode == 0
    deadline = time.time() + 60
    while r.free_mb(0) < 512 or r.metric(0, "pack_file_bytes") > 1e6:
        assert time.time() < deadline, "the retire freed nothing"
        time.sleep(0.2)
    if restarts:
        r.kill(0)
        r.restart(0)
    time.sleep(15)  # Packs and compactions take room for a moment.
    free = r.free_mb(0)
    saved = len(c("publish", "new", "*", 10, 200_000, 8000))
    time.sleep(0.5)  # The node looks at the disk five times a second.
    saved += len(c("publish", "new", "*", 10, 200_000, 8000))
    print("a restart follows:" if restarts else "control, no restart:", "40 MB are retired with 500 MiB free")
    print(f"  expected 20 entries of 200 kB saved then; got {saved}, with {free} MiB free")
    ballast = r.data(0) / "ballast"
    print(f"  the ballast has {ballast.stat().st_size >> 20 if ballast.exists() else 0} MiB")
    c.close(), r.kill(0)
    return saved < 20


case(lambda: could_not_run("the control failed") if trial(False) else trial(True))
