import time

from rig import Clients, Rig, case, could_not_run


def keeps_attachment(title, others):
    r = Rig(1)
    r.tool("keygen", "--key-file", r.key, "--service", "pay", f"{r.key}.pay", check=True)
    c = Clients(r, "256m", main="Notes")
    assert c("publish", "pay/fallback", "*", 1, 100)
    c("name", "pay/fallback", "pay-1")
    assert r.admin("pin", "pay-1").returncode == 0
    time.sleep(2)
    c("history", "pay/other", others)
    assert c("publish", "pay/next", "*", 1, 100)
    c("name", "pay/next", "pay-2")
    (digest,) = c("publish", "pay/aot", "*", 1, 100)
    for owner in "pay/fallback", "pay/next":
        c("attach", "pay/aot", owner)
    done = r.admin("retire", "pay-2")
    print(f"{title}: retire pay-2 exits with {done.returncode}:", done.stdout + done.stderr, sep="\n", end="")
    answer = c("fetch", "pay/aot", digest, 10_000)
    assert answer[0] == "whole"
    print(f"  expected that the attachment of the pinned pay-1 is kept; got {digest in answer}")
    c.close(), r.close()
    return digest in answer


def main():
    if not keeps_attachment("control, 20 other builds", 20):
        could_not_run("the control failed")
    return not keeps_attachment("85 other builds", 85)


case(main)
