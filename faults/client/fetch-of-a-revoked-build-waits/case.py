import signal

from rig import Clients, Rig, case, fingerprint

TIMEOUT_MS = 30_000


def main():
    r = Rig(3)
    c = Clients(r, "128m")
    (digest,) = c("publish", "pay", "r", 1, 100)

    def differs(title, wanted, timeout_ms=TIMEOUT_MS, at=None):
        outcome, ms, *_ = c("fetch", "pay", digest, timeout_ms, at=at)
        print(f"{title}: expected {wanted}, got {outcome} after {ms} of {timeout_ms} ms")
        return outcome != wanted or int(ms) > TIMEOUT_MS / 2

    def revoke():
        result = r.admin("revoke", fingerprint("pay"))
        assert result.returncode == 0, result.stderr

    assert not differs("control", "whole")
    revoke()
    wrong = differs("revoked", "INVALID")
    r.send(signal.SIGSTOP, 2)
    wrong |= differs("revoked, and a node hangs", "INVALID")
    r.kill(*r.members)
    r.restart(0, 1, confirmed=False)
    wrong |= differs("unconfirmed nodes have no last word", "failed", 2000)
    return wrong


case(main)
