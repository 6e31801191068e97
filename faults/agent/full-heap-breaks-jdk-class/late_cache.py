"""Starts services behind a proxy that lets the cache answer only once their heaps are nearly full."""
import socket
import subprocess
import sys
import threading
import time

launcher, java, port = sys.argv[1], sys.argv[2], int(sys.argv[3])
listener = socket.create_server(("127.0.0.1", port + 200))
answering = threading.Event()


def pump(source, sink):
    try:
        while data := source.recv(65536):
            sink.sendall(data)
    except OSError:
        pass
    source.close()
    sink.close()


def serve(client):
    answering.wait()
    node = socket.create_connection(("127.0.0.1", port))
    threading.Thread(target=pump, args=(node, client), daemon=True).start()
    pump(client, node)


def accept():
    while True:
        threading.Thread(target=serve, args=(listener.accept()[0],), daemon=True).start()


def start(command, free):
    jvm = ["-XX:+UseSerialGC", "-Xmx12m", "-XX:-CreateCoredumpOnCrash", "-cp", "classes"]
    return subprocess.Popen(
        ["timeout", "60", *command, *jvm, "Full", str(free)],
        bufsize=0,
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
    )


threading.Thread(target=accept, daemon=True).start()
instance = [launcher, "java", "--cache", f"127.0.0.1:{port + 200}", "--"]
plain, control = start([java], 32000), start(instance, 2000000)
cases = {free: start(instance, free) for free in range(20000, 60000, 4000)}
for service in [plain, control, *cases.values()]:
    service.stdout.readline()
answering.set()
time.sleep(6)
expected, roomy, *got = [s.communicate()[0].decode().strip() for s in [plain, control, *cases.values()]]
if not expected.startswith("encrypted") or roomy != expected:
    print(f"the case could not run: plain java gave {expected!r}, and an instance with 2 MB free {roomy!r}")
    sys.exit(2)
print("expected:", expected)
for free, answer in zip(cases, got):
    print(f"got, with {free} bytes free:", answer)
sys.exit(int(any(answer != expected for answer in got)))
