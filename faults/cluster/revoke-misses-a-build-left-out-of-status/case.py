import time

from rig import Clients, Rig, case, could_not_run


def served_after_revoke(title, others):
    r = Rig(1)
    r.tool("keygen", "--key-file", r.key, "--service", "pay", f"{r.key}.pay", check=True)
    c = Clients(r, "256m", main="Notes")

    def release(build):
        assert len(c("publish", build, "*", 10, 100)) == 10
        c("name", build, "pay-7")
        time.sleep(2)

    release("pay/large-heap")
    c("history", "pay/other", others)
    release("pay/small-heap")
    done = r.admin("revoke", "pay-7")
    print(f"{title}: revoke exits with {done.returncode}:", done.stdout + done.stderr, sep="\n", end="")
    c("watch", "start", "pay/large-heap")
    c("booted", "start", 5_000)
    got = int(c("count", "start")[0])
    print(f"  expected a failure, or no entry for a new start of pay-7; got {got} entries")
    c.close(), r.close()
    return done.returncode == 0 and got > 0


def main():
    if served_after_revoke("control, 20 other builds", 20):
        could_not_run("the control failed")
    return served_after_revoke("85 other builds", 85)


case(main)
