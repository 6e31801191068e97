"""A lone node that starts on half of its log, and on marks that may hide the cut."""

import os
import time

from rig import Clients, Rig, could_not_run


def denies(title, spoil_marks):
    r = Rig(1)
    c, store = Clients(r, "64m"), r.data(0) / "store"
    c("publish", "pay", "*", 1, 3_000)
    older = (store / "last-commit").read_bytes()
    saved = [c("publish", "pay", "*", 1, 3_000)[0] for _ in range(20)]
    r.kill(0)
    spoil_marks(store, older)
    for log in store.glob("*.log"):
        os.truncate(log, log.stat().st_size // 2)
    r.start(0)
    deadline = time.time() + 40
    while not r.is_ready(0) and "waiting for an operator" not in r.get(0, "/ready")[1] and r.running():
        assert time.time() < deadline, r.log(0)
        time.sleep(0.1)
    answers = {digest: c("ask", "pay", digest, 30_000) for digest in saved}
    absent = sum(answer[0] == "whole" and digest not in answer for digest, answer in answers.items())
    print(
        f"{title}: expected each saved entry or a refusal; {absent} of 20 are called absent; /ready:",
        r.get(0, "/ready"),
    )
    c.close(), r.close()
    return absent


def denies_with(title, spoil_marks):
    """That function gets the store's folder, and the bytes of an older last-commit."""
    if denies("control, only the log is cut", lambda store, older: None):
        could_not_run("the control failed")
    return denies(title, spoil_marks)
