import os
import shutil
import signal
import struct
import subprocess
import time
from pathlib import Path
from unittest.mock import patch

from island import ip
from rig import Engine, builds, cluster, end, local, main, need, tool


def german():
    """A locale with one line of glibc's German catalog, so that no package is needed."""
    shutil.copytree("/usr/lib/locale/C.utf8", "de_DE.UTF-8")
    old, new = b"Connection reset by peer", "Die Verbindung wurde vom Kommunikationspartner zurückgesetzt".encode()
    head = struct.pack("11I", 0x950412DE, 0, 1, 28, 36, 0, 0, len(old), 44, len(new), 45 + len(old))
    Path("de_DE.UTF-8/LC_MESSAGES/libc.mo").write_bytes(head + old + b"\0" + new + b"\0")
    return {"LOCPATH": os.getcwd(), "LC_ALL": "de_DE.UTF-8", "LANGUAGE": f"../../..{os.getcwd()}/de_DE.UTF-8"}


def is_sending():
    return any(int(line.split()[2]) > 10_000 for line in subprocess.check_output(["ss", "-Htn"]).splitlines())


def kill_in_a_download(cache):
    engine, deadline = Engine(cache), time.time() + 30
    while time.time() < deadline and not is_sending():
        pass
    engine.child.send_signal(signal.SIGSTOP)
    time.sleep(1)
    was_sending = is_sending()
    end(engine.child)
    return was_sending


def revoke_after_kills(cache, locale):
    with patch.dict(os.environ, locale):
        cluster(cache)
    seeder = Engine(cache).booted()
    for prefix in "ab":
        seeder(f"many {prefix} 100 100000")
        need(seeder("save 90000") == "saved", "nothing was saved")
    seeder.close()
    Engine(cache).booted(120).close()
    need(sum(kill_in_a_download(cache) for _ in range(4)), "no instance was killed in its download")
    time.sleep(5)
    status, said = tool("revoke", "--cache", cache, builds(cache)[0]["fingerprint"])
    print(f"{locale['LC_ALL']}: expected status 0, got status {status}; {said}")
    return status == 0


def case():
    ip("link set lo up mtu 1500")
    Path("/proc/sys/net/ipv4/tcp_rmem").write_text("4096 16384 16384")
    Path("/proc/sys/net/ipv4/tcp_wmem").write_text("4096 16384 65536")
    need(revoke_after_kills(local(0), {"LC_ALL": "C.UTF-8"}), "the control went wrong")
    return revoke_after_kills(local(1), german())


main(case)
