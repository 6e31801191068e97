import signal
import subprocess
import time

from rig import FAR, Clients, Rig, case, could_not_run, fingerprint, spawn


def is_undone(r, c, name, is_paused):
    assert len(c("publish", name, "*", 5, 100)) == 5

    def asked():
        return [r.metric(slot, 'request_seconds_count{request="status"') for slot in r.members]

    before = asked()
    r.shape(r.members, [FAR], both=False, delay=0.3)  # So that the pause comes before the lift's first write.
    words = "revoke", "--lift", "--cache", r.cache(FAR), "--key-file", r.key, fingerprint(name)
    lift = spawn(r.cli, *words, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    if is_paused:
        while lift.poll() is None and not all(a > b for a, b in zip(asked(), before)):
            time.sleep(0.01)
        lift.send_signal(signal.SIGSTOP)
    else:
        lift.wait()
    revoke = r.admin("revoke", fingerprint(name))
    lift.send_signal(signal.SIGCONT)
    said = lift.communicate()[0].strip()
    r.heal()
    if revoke.returncode:
        could_not_run("the revoke failed:", revoke.stderr)
    c("watch", name, name)
    c("booted", name, 5_000)
    got = int(c("count", name)[0])
    c("unwatch", name)
    print("== the lift", "is paused across the revoke" if is_paused else "ends before the revoke")
    print(f"revoke gives 0; the lift gives {lift.returncode}: {said}")
    print(
        f"expected: no entry for a start, unless the lift says that it has lifted a revocation\ngot:      {got} entries"
    )
    return got > 0 and "lifted" not in said


def main():
    r = Rig(3, proxies=True)
    c = Clients(r, "128m")
    if is_undone(r, c, "pay-1", False):
        could_not_run("the control failed")
    return is_undone(r, c, "pay-2", True)


case(main)
