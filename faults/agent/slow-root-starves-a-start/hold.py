"""Takes FILE CORE. A lease makes each reader of the file wait. From the first on, this keeps the core busy."""

import fcntl
import os
import pathlib
import signal
import sys
import time

signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGIO])
fcntl.fcntl(os.open(sys.argv[1], os.O_RDWR), fcntl.F_SETLEASE, fcntl.F_WRLCK)
pathlib.Path("held").write_text("yes")
if signal.sigtimedwait([signal.SIGIO], 120):
    os.sched_setaffinity(0, [int(sys.argv[2])])
    pathlib.Path("asked").write_text("yes")
    end = time.monotonic() + 45
    while time.monotonic() < end:
        pass
