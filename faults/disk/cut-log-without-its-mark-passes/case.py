import os
import time

from rig import Clients, Rig, case, could_not_run


def denies(title, deletes_mark):
    r = Rig(1)
    c = Clients(r, "64m")
    saved = [c("publish", "pay", "*", 1, 3_000)[0] for _ in range(20)]
    r.kill(0)
    if deletes_mark:
        (r.data(0) / "store/last-commit").unlink()
        if os.environ.get("LEAVES_AN_EMPTY_MARK"):
            (r.data(0) / "store/last-commit").touch()
    for log in r.data(0).glob("store/*.log"):
        os.truncate(log, log.stat().st_size // 2)
    r.start(0)
    deadline = time.time() + 120
    while not r.is_ready(0) and "waiting for an operator" not in r.get(0, "/ready")[1]:
        assert time.time() < deadline, r.log(0)
        time.sleep(0.1)
    answer = c("ask", "pay", saved[-1], 30_000)
    print(f"{title}: expected the entry or a refusal; got {answer[0]}, with {len(answer[2:])} entries")
    c.close(), r.close()
    return answer[0] == "whole" and saved[-1] not in answer


def main():
    if denies("control, only the log is cut", False):
        could_not_run("the control failed")
    return denies("the mark is deleted too", True)


case(main)
