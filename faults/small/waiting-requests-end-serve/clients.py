"""clients.py PORT DOWNLOADS COUNT: so many downloads of 12 MB are unread while so many requests of 3.9 KB come."""
import collections
import resource
import socket
import sys
import time

resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)


def send(body):
    try:
        client = socket.create_connection(("127.0.0.1", int(sys.argv[1])), timeout=20)
        client.sendall(f"POST /handle HTTP/1.1\r\nHost: h\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode())
        return client
    except OSError:
        return None


def status(client):
    try:
        return client.recv(12)[9:].decode() or "no answer"
    except (AttributeError, OSError):
        return "no answer"


downloads = [send("12000000") for _ in range(int(sys.argv[2]))]
time.sleep(1.5)
clients = [send("3".ljust(3900)) for _ in range(int(sys.argv[3]))]
time.sleep(2)
for download in downloads:
    download.close()
statuses = collections.Counter(map(status, clients))
print(dict(statuses), file=sys.stderr)
print("some got no answer" if "no answer" in statuses else "all were answered")
print("a later request:", status(send("3")))
