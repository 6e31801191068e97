"""record LISTEN NODE: a proxy that keeps each connection's requests in files. replay NODE: sends them again."""
import glob
import itertools
import re
import socket
import sys
import threading

if sys.argv[1] == "replay":
    for file in sorted(glob.glob("recorded.*")):
        for request in re.split(b"(?=POST /cache )", open(file, "rb").read())[1:]:
            with socket.create_connection(("127.0.0.1", int(sys.argv[2])), 5) as node:
                node.sendall(request)
                node.recv(65536)
    sys.exit()


def pipe(source, target, copy):
    try:
        while data := source.recv(65536):
            if copy:
                copy.write(data)
            target.sendall(data)
    except OSError:
        pass


server = socket.create_server(("127.0.0.1", int(sys.argv[2])))
for count in itertools.count():
    client, node = server.accept()[0], socket.create_connection(("127.0.0.1", int(sys.argv[3])))
    threading.Thread(target=pipe, args=(client, node, open(f"recorded.{count}", "wb", 0)), daemon=True).start()
    threading.Thread(target=pipe, args=(node, client, None), daemon=True).start()
