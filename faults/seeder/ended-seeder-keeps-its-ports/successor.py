"""successor.py ports|locks PORT NODE COMMAND...: says what it can take while an ended seeder waits for its cache."""
import fcntl
import os
import signal
import socket
import subprocess
import sys
import time

what, port, node = sys.argv[1], int(sys.argv[2]), int(sys.argv[3])


def bind(offset, kind):
    with socket.socket(type=kind) as own:
        own.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, kind == socket.SOCK_STREAM)
        own.bind(("127.0.0.1", port + offset))


def see_end(caller):
    try:
        caller.recv(1, socket.MSG_DONTWAIT)
    except ConnectionResetError:
        pass


def lock():
    with open("lock", "w") as file:
        fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB)


def has_seeder_gone():
    """The kernel frees all at a process's end, a moment before it can be waited for. It cannot be stopped then."""
    os.kill(seeder.pid, signal.SIGSTOP)
    change = os.waitid(os.P_PID, seeder.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
    os.kill(seeder.pid, signal.SIGCONT)
    return change.si_code != os.CLD_STOPPED


def attempt(title, step):
    while True:
        try:
            step()
            return print(title + (": only after the process's end" if has_seeder_gone() else ": free"))
        except OSError:
            time.sleep(0.05)


seeder = subprocess.Popen(sys.argv[4:], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
assert seeder.stdout.readline() == "ready\n"
caller = socket.create_connection(("127.0.0.1", port + 1))
os.kill(node, signal.SIGSTOP)
try:
    seeder.stdin.close()
    seeder.stdout.readline()
    if what == "locks":
        attempt("a lock", lock)
    else:
        attempt("a port with a thread in accept", lambda: bind(0, socket.SOCK_STREAM))
        attempt("a port with a selector", lambda: bind(1, socket.SOCK_STREAM))
        attempt("a port for datagrams", lambda: bind(2, socket.SOCK_DGRAM))
        attempt("a caller", lambda: see_end(caller))
finally:
    os.kill(node, signal.SIGCONT)
print(seeder.stdout.read() + f"exit {seeder.wait()}")
