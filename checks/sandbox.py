"""sandbox.py FOLDER LIMIT_S COMMAND...: runs a command with a network, process ids and a /tmp of its own.

FOLDER becomes its /tmp. Only Maven reaches the machine's network, for its downloads. All that the command has
started ends with it. At the limit every JVM prints its threads, and the status is 124. Only root can have a
network that Maven may leave, so other users stay on the machine's.
"""
import contextlib
import ctypes
import os
import shlex
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

CLONE_NEWNS, CLONE_NEWUSER, CLONE_NEWPID, CLONE_NEWNET = 0x20000, 0x10000000, 0x20000000, 0x40000000
MS_BIND, MS_REC, MS_PRIVATE = 0x1000, 0x4000, 0x40000
PR_SET_PDEATHSIG = 1
TMP = Path("/tmp")
TIMED_OUT = 124
TIME_TO_END_S = 20

libc = ctypes.CDLL(None, use_errno=True)


def succeed(result: int, what: str) -> None:
    if result != 0:
        sys.exit(f"check: cannot {what}: {os.strerror(ctypes.get_errno())}. The checks need Linux's namespaces.")


def mount(source: str | Path, target: str | Path, flags: int, kind: bytes | None = None) -> None:
    succeed(libc.mount(os.fsencode(source), os.fsencode(target), kind, ctypes.c_ulong(flags), None), f"mount {target}")


def enter_user_namespace() -> None:
    user, group = os.geteuid(), os.getegid()
    succeed(libc.unshare(CLONE_NEWUSER), "make a user namespace")
    for file, text in {"setgroups": "deny", "uid_map": f"{user} {user} 1", "gid_map": f"{group} {group} 1"}.items():
        Path("/proc/self", file).write_text(text)


def replace_tmp(folder: Path, command: list[str]) -> None:
    """What the command or its environment names in the machine's /tmp, such as a checkout, stays in its place."""
    paths = [Path(word) for text in [os.getcwd(), *command, *os.environ.values()] for word in text.split(":")]
    for name in {path.parts[2] for path in paths if TMP in path.parents}:
        if (TMP / name).is_dir():
            (folder / name).mkdir()
            mount(TMP / name, folder / name, MS_BIND | MS_REC)
    mount(folder, TMP, MS_BIND | MS_REC)


def replace_network() -> None:
    outside = Path(tempfile.mkdtemp(prefix=".outside-", dir=TMP))
    outside.chmod(0o755)
    (outside / "net").touch()
    mount("/proc/self/ns/net", outside / "net", MS_BIND)
    if maven := shutil.which("mvn"):
        enter = shlex.join([shutil.which("nsenter") or "nsenter", f"--net={outside}/net", maven])
        (outside / "mvn").write_text(f'#!/bin/sh\nexec {enter} "$@"\n')
        (outside / "mvn").chmod(0o755)
        os.environ["PATH"] = f"{outside}:{os.environ['PATH']}"
    succeed(libc.unshare(CLONE_NEWNET), "make a network")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def print_threads() -> None:
    """Each JVM answers on its own output, which is in the job's log or in its folder."""
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if "/libjvm.so" in (process / "maps").read_text(errors="replace"):
                print(f"== process {process.name}:", (process / "cmdline").read_bytes().split(b"\0"), flush=True)
                os.kill(int(process.name), signal.SIGQUIT)
    time.sleep(2)


def supervise(command: list[str], limit_s: int) -> int:
    """The work of the first process, to which all orphans come."""
    child = os.posix_spawnp("env", ["env", "--default-signal", *command], os.environ)
    is_late = False

    def end_all(*_: object) -> None:
        with contextlib.suppress(ProcessLookupError):
            os.kill(-1, signal.SIGKILL)

    def stop(*_: object) -> None:
        signal.signal(signal.SIGALRM, end_all)
        signal.alarm(TIME_TO_END_S)
        with contextlib.suppress(ProcessLookupError):
            os.kill(child, signal.SIGTERM)

    def stop_late(*_: object) -> None:
        nonlocal is_late
        is_late = True
        print(f"== The job has not ended within {limit_s} s.", flush=True)
        print_threads()
        stop()

    signal.signal(signal.SIGTERM, stop)
    signal.signal(signal.SIGALRM, stop_late)
    signal.alarm(limit_s)
    while (ended := os.wait())[0] != child:
        pass
    signal.alarm(0)
    # Waiting for the rest adds their CPU time to the job's.
    with contextlib.suppress(ChildProcessError):
        while True:
            end_all()
            os.wait()
    return TIMED_OUT if is_late else exit_status(ended[1])


def exit_status(status: int) -> int:
    code = os.waitstatus_to_exitcode(status)
    return code if code >= 0 else 128 - code


def main(folder: str, limit_s: str, *command: str) -> int:
    if os.geteuid() != 0:
        enter_user_namespace()
    succeed(libc.unshare(CLONE_NEWNS | CLONE_NEWPID), "make namespaces")
    if first := os.fork():
        # The signal goes to the whole process group.
        signal.signal(signal.SIGTERM, signal.SIG_IGN)
        return exit_status(os.waitpid(first, 0)[1])
    libc.prctl(PR_SET_PDEATHSIG, signal.SIGKILL)
    mount("none", "/", MS_REC | MS_PRIVATE)
    mount("proc", "/proc", 0, b"proc")
    replace_tmp(Path(folder), list(command))
    os.environ.pop("TMPDIR", None)
    if os.geteuid() == 0:
        replace_network()
    return supervise(list(command), int(limit_s))


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
