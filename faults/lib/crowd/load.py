#!/usr/bin/env python3
"""Gives one JVM of clients its commands, against nodes that run elsewhere. It prints each answer.

usage: load.py LAUNCHER CACHE KEY_FILE 'COMMAND NUMBER...'...

Fleet.java has the commands. One that ends in & runs on beside the next. `sleep S` waits, and `watch S` prints
the times of this JVM's `probe` for each ten seconds.
"""
import sys
import time
from types import SimpleNamespace

if len(sys.argv) < 5:
    sys.exit(__doc__)

from rig import CORES, Fleet, end  # noqa: E402

fleet = Fleet(SimpleNamespace(names=sys.argv[2].split(","), key=sys.argv[3]), CORES, "3g", light=True)
for command in sys.argv[4:]:
    words = command.rstrip("& ").split()
    if words[0] == "sleep":
        time.sleep(float(words[1]))
    elif words[0] == "watch":
        for _ in range(int(words[1]) // 10):
            began = time.time()
            time.sleep(10)
            print(round(began), fleet("samples", (began - 2) * 1000, (began + 8) * 1000), flush=True)
    elif command.endswith("&"):
        fleet.begin(*words)
    else:
        print(round(time.time()), command, fleet(*words), flush=True)
end(0)
