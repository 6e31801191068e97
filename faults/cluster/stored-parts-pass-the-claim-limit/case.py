from rig import Clients, Rig, case, could_not_run


def trial(c, build, parts):
    (outcome,) = c("patchwork", build, parts)
    c("watch", build, build)
    assert c("booted", build, 60_000) == ["true"]
    assert c("delays", build, 60_000, *c("publish", build, "after", 1, 100)) != ["never"]
    fed = int(c("count", build)[0]) == parts + 2
    c("unwatch", build)
    print(f"{2 * parts} MB of claims in stored parts: expected it refused or fed; got {outcome}, and fed {fed}")
    return outcome, fed


def main():
    c = Clients(Rig(1), "1g")
    if trial(c, "control", 4) != ("acknowledged", True):
        could_not_run("the control failed")
    return trial(c, "wordy", 17) != ("INVALID", False)


case(main)
