"""Sends 500 requests a second to a port until it is stopped, over one connection or a new one for each."""

import http.client
import sys
import time

connection = http.client.HTTPConnection("127.0.0.1", int(sys.argv[1]))
due = time.monotonic()
while True:
    connection.request("GET", "/item")
    connection.getresponse().read()
    print("answered", flush=True)
    if sys.argv[2] == "close":
        connection.close()
    due = max(due + 0.002, time.monotonic() - 0.1)
    time.sleep(max(0, due - time.monotonic()))
