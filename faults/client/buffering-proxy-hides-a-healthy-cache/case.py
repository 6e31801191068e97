"""With NGINX naming that program, it takes the place of the stand-in."""

import contextlib
import os
import re
import socket
import sys
import threading

from rig import Rig, broken

r = Rig(sys.argv[1], nodes=1)
r.up()
NODE = int(r.addresses[0].split(":")[1])


def message(stream):
    head = b""
    while (line := stream.readline()).strip():
        head += line
    length = re.search(rb"(?i)content-length: *(\d+)", head)
    return head and head + b"\r\n" + stream.read(int(length[1]) if length else 0)


def serve(client, passes_interim):
    with contextlib.suppress(OSError), client, client.makefile("rb") as requests:
        while request := message(requests):
            with socket.create_connection(("127.0.0.1", NODE)) as far, far.makefile("rb") as answers:
                far.sendall(request)
                while (answer := message(answers)).startswith(b"HTTP/1.1 1"):
                    if passes_interim:
                        client.sendall(answer)
                client.sendall(answer)


def proxy(port, passes_interim):
    server = socket.create_server(("127.0.0.1", port))

    def accept():
        while True:
            threading.Thread(target=serve, args=(server.accept()[0], passes_interim), daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()


def nginx(port):
    kinds = "client_body", "proxy", "fastcgi", "uwsgi", "scgi"
    paths = " ".join(f"{kind}_temp_path {r.work}/{kind};" for kind in kinds)
    with open(r.work + "/nginx.conf", "w") as out:
        out.write(
            f"""daemon off; master_process off; pid {r.work}/nginx.pid; events {{}}
            http {{ access_log off; {paths}
              server {{ listen 127.0.0.1:{port}; location / {{ proxy_pass http://127.0.0.1:{NODE}; }} }} }}"""
        )
    r.spawn("nginx", "-e", "stderr", "-p", r.work, "-c", r.work + "/nginx.conf", launcher=os.environ["NGINX"])


def outages(port):
    home = os.path.dirname(r.launcher)
    home += "/target/fleetwarm" if os.path.exists(home + "/pom.xml") else ""
    source = os.path.join(os.path.dirname(os.path.abspath(__file__)), "Idle.java")
    java = os.environ["JAVA_HOME"] + "/bin/java"
    status, said = r.run("90", java, "-cp", home + "/lib/tools/*", source, f"127.0.0.1:{port}", launcher="timeout")
    if status or not r.ready(seconds=0):
        broken("no pack came, or the node is not ready: " + said)
    print("  " + said.replace("\n", "\n  "))
    return "outages: 0" not in said or "the cache is away" in said


proxy(NODE + 1, passes_interim=True)
if os.environ.get("NGINX"):
    nginx(NODE + 2)
else:
    proxy(NODE + 2, passes_interim=False)
print("expected: an instance that idles for 20 s takes the cache for reachable all along")
print("control, through a proxy that passes interim answers:")
if outages(NODE + 1):
    broken("the control failed")
print("got, through a proxy that waits for the final answer:")
sys.exit(1 if outages(NODE + 2) else 0)
