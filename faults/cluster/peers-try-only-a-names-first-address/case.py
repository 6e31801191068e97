import socket

from rig import HOST, Rig, case, could_not_run

DEAD = "127.0.0.2"


def silence(port):
    """A listener whose queue is full answers no further connection."""
    listener = socket.create_server((DEAD, port), backlog=0)
    return listener, socket.create_connection((DEAD, port))


def forms(title, addresses, is_silent=False):
    r = Rig(3, start=False)
    (hosts := r.work / "hosts").write_text("".join(f"{address} member.test\n" for address in addresses))
    r.java_options = f"-Djdk.net.hosts.file={hosts}"
    r.names[0] = f"member.test:{r.ports[0]}"
    sockets = silence(r.ports[0]) if is_silent else ()
    try:
        r.restart(*r.members)
        got = "one"
    except TimeoutError as late:
        got = late
    print(f"{title}: expected a ready cluster; got {got}")
    r.close()
    for each in sockets:
        each.close()
    return got == "one"


def main():
    if not forms("control, the live address first", [HOST, DEAD]):
        could_not_run("the control failed")
    return not (forms("the first refuses", [DEAD, HOST]) and forms("the first is silent", [DEAD, HOST], True))


case(main)
