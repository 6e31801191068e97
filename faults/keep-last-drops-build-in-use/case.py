import subprocess

from rig import FAR, Clients, Rig, case, could_not_run, fingerprint, spawn


def trial(r, c, prefix, used):
    """Returns whether the oldest of three builds is kept. It is retired last."""
    builds = [f"{prefix}{i}" for i in range(3)]
    digests = [c("publish", build, "r", 1, 100)[0] for build in builds]
    r.shape([FAR], r.members, delay=0.25)
    command = r.cli, "retire", "--cache", r.cache(FAR), "--key-file", r.key, "--keep-last", 1
    retire = spawn(*command, stdout=subprocess.PIPE, text=True)
    said = retire.stdout.readline()
    assert said.startswith(f"retired {fingerprint(builds[1])}"), said
    r.shape([FAR], r.members, both=False, cut=True)
    if used:
        assert digests[0] in c("fetch", builds[0], "r", 30_000), "the use came too late"
    r.heal()
    said += retire.stdout.read()
    assert retire.wait() == 0, said
    kept = digests[0] in c("fetch", builds[0], digests[0], 30_000)
    print("used during the retire:" if used else "control, not used:", f"expected kept {used}, got {kept}\n{said}")
    assert r.admin("retire", "--keep-last", 0).returncode == 0
    return kept


def main():
    r = Rig(3, proxies=True)
    c = Clients(r, "128m")
    return could_not_run("the control was kept") if trial(r, c, "control", False) else not trial(r, c, "b", True)


case(main)
