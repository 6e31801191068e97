from rig import Clients, Rig, case, could_not_run


def failures(r, title, name):
    (policy := r.work / "policy").write_text("* unused-for 7d\n")
    print(f"== {title}; /ready gives {r.get(0, '/ready')[0]}")
    count = 0
    for words in ["status"], ["revoke", f"{name}-1"], ["retire", f"{name}-2"], ["expire", "--policy", policy]:
        for _ in range(2):  # A first status may be slow.
            if (done := r.admin(*words)).returncode == 0:
                break
        print(f"{words[0]}: expected 0, got {done.returncode} {done.stderr.strip()}")
        count += done.returncode != 0
    return count


def main():
    r = Rig(1)
    c = Clients(r, "256m", main="Releases")

    def add(services):
        for service in services:
            r.tool("keygen", "--key-file", r.key, "--service", service, f"{r.key}.{service}", check=True)
            c("releases", f"{service}/", 210, 3, 64)

    add("abcdef")
    if failures(r, "control, 6 services of 210 builds", "a"):
        could_not_run("the control failed")
    add("ghijklm")
    return failures(r, "13 services of 210 builds", "b")


case(main)
