import signal
import subprocess

from rig import FAR, Clients, Rig, case, could_not_run, fingerprint, spawn


def trial(r, c, prefix, meanwhile):
    builds = [f"{prefix}{i}" for i in range(4)]
    digests = [c("publish", build, "r", 1, 100)[0] for build in builds]

    def pin():
        return r.admin("pin", fingerprint(builds[0])).returncode == 0  # The oldest is retired last.

    pinned = meanwhile or pin()
    r.shape([FAR], r.members, delay=0.25 * meanwhile)
    command = r.cli, "retire", "--cache", r.cache(FAR), "--key-file", r.key, "--keep-last", 0
    retire = spawn(*command, stdout=subprocess.PIPE, text=True)
    while not (line := retire.stdout.readline()).startswith("retired"):
        assert line, "nothing was retired"
    retire.send_signal(signal.SIGSTOP)
    if meanwhile:
        pinned = pin()
    held = digests[0] in c("fetch", builds[0], digests[0], 30_000)
    retire.send_signal(signal.SIGCONT)
    if not (pinned and held):
        could_not_run("the pin came too late")
    # The pause may have outlasted a request, and a retire that has failed for that proves nothing.
    said = retire.communicate()[0]
    kept = digests[0] in c("fetch", builds[0], digests[0], 30_000)
    print("pinned during the retire:" if meanwhile else "control, pinned before:", f"expected it kept, got {kept}")
    print(said)
    return None if kept and retire.returncode else not kept


def main():
    r = Rig(3, proxies=True)
    c = Clients(r, "128m")
    if trial(r, c, "control", False):
        could_not_run("the control failed")
    for prefix in "abc":
        if (wrong := trial(r, c, prefix, True)) is not None:
            return wrong
    could_not_run("the retire never came to the pinned build")


case(main)
