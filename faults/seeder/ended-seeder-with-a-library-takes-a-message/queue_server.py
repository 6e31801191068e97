"""queue_server.py NODE COMMAND...: says when each connection of an ended service closes, while its cache is paused."""
import os
import signal
import socket
import subprocess
import sys

node = int(sys.argv[1])
server = socket.create_server(("127.0.0.1", 0))
words = [*sys.argv[2:], str(server.getsockname()[1])]
seeder = subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
assert seeder.stdout.readline().startswith("ready")
sessions = {way: server.accept()[0] for way in ("a read", "a read with a timeout", "a selector")}
os.kill(node, signal.SIGSTOP)
try:
    seeder.stdin.close()
    for way, session in sessions.items():
        session.recv(1)
        # A process whose end has closed it cannot be stopped any more.
        os.kill(seeder.pid, signal.SIGSTOP)
        change = os.waitid(os.P_PID, seeder.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
        os.kill(seeder.pid, signal.SIGCONT)
        print(f"{way}: closed {'before' if change.si_code == os.CLD_STOPPED else 'only as'} the process has ended")
finally:
    os.kill(node, signal.SIGCONT)
seeder.wait()
