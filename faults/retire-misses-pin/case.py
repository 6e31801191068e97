import subprocess

from rig import Clients, FAR, Rig, case, could_not_run, fingerprint, spawn


def trial(r, c, prefix, meanwhile):
    builds = [f"{prefix}{i}" for i in range(14)]
    digests = [c("publish", build, "r", 1, 100)[0] for build in builds]

    def pin():
        return r.admin("pin", fingerprint(builds[0])).returncode == 0  # The oldest is retired last.

    pinned = meanwhile or pin()
    r.shape([FAR], r.members, delay=0.25 * meanwhile)
    retire = spawn(
        r.cli,
        "retire",
        "--cache",
        r.cache(FAR),
        "--key-file",
        r.key,
        "--keep-last",
        0,
        stdout=subprocess.PIPE,
        text=True,
    )
    while not (line := retire.stdout.readline()).startswith("retired"):
        assert line, "nothing was retired"
    if meanwhile:
        pinned = pin()
    held = digests[0] in c("fetch", builds[0], digests[0], 5000)
    retire.communicate()
    kept = digests[0] in c("fetch", builds[0], digests[0], 5000)
    print(
        "pinned during the retire:" if meanwhile else "control, pinned before:",
        f"pin succeeded {pinned}, entry there after the pin {held}; expected it kept, got kept {kept}",
    )
    if pinned and not held:
        could_not_run("the pin came too late")
    return pinned and not kept


def main():
    r = Rig(3, proxies=True)
    c = Clients(r, "128m")
    return could_not_run("the control failed") if trial(r, c, "a", False) else trial(r, c, "b", True)


case(main)
