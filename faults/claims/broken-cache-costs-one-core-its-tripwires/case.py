import os
import subprocess
import sys
import time
from pathlib import Path

from measure import LAUNCHER, NODE_PORT, cut_after, listen

TRIPWIRES = "fleetwarm.hotspot.install.Tripwires "


def lays_tripwires(name: str, cache: str, done: str) -> bool:
    """Whether it has loaded them by the time that its logs show the words."""
    classes, said = Path(name + ".classes"), Path(name + ".err")
    classes.touch()
    core = str(max(os.sched_getaffinity(0)))
    jvm = "-XX:+UseSerialGC", "-Xmx512m", f"-Xlog:class+load:file={classes}:none:filecount=0", "-cp", "classes", "Waits"
    command = "taskset", "-c", core, LAUNCHER, "java", "--cache", cache, "--", *jvm
    with said.open("w") as log, subprocess.Popen(command, stdin=subprocess.PIPE, stderr=log):
        end = time.monotonic() + 120
        while done not in classes.read_text() + said.read_text():
            if time.monotonic() > end:
                print(f"the case could not run: with the {name} cache, no log has '{done}'")
                sys.exit(2)
            time.sleep(0.1)
    return TRIPWIRES in classes.read_text()


lays_tripwires("sound", f"127.0.0.1:{NODE_PORT}", TRIPWIRES)
print("control: it lays them once a sound cache has answered")
got = lays_tripwires("broken", listen(cut_after(150)), "the cache is away")
print(f"expected: a cache that cuts each answer makes it lay none\ngot:      it lays them: {got}")
sys.exit(int(got))
