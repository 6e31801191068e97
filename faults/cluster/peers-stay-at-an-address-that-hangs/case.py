import socket

from rig import HOST, Rig, case, could_not_run

DEAD = "127.0.0.2"


def forms(title, hangs):
    r = Rig(3, start=False)
    (hosts := r.work / "hosts").write_text(f"{DEAD} member.test\n{HOST} member.test\n")
    r.java_options = f"-Djdk.net.hosts.file={hosts}"
    r.names[0] = f"member.test:{r.ports[0]}"
    with socket.socket() as first:
        first.bind((DEAD, r.ports[0]))
        if hangs:
            first.listen(4096)  # As a paused process does.
        try:
            r.restart(*r.members, seconds=40)
            got = "one"
        except TimeoutError as late:
            got = late
    print(f"{title}: expected a ready cluster; got {got}")
    r.close()
    return got == "one"


def main():
    if not forms("control, the first refuses", False):
        could_not_run("the control failed")
    return not forms("the first hangs", True)


case(main)
