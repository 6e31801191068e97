import json
import os
import signal
import subprocess
import time
from pathlib import Path

from rig import Clients, Rig, case, could_not_run

RULES = Path(__file__).resolve().parents[3] / "deploy/monitoring/alerts.yaml"
BOTH = 'count(ALERTS{alertstate="firing",alertname=~"FleetwarmCacheIsDown|FleetwarmNodeIsNotReady"})'


def alerts_fire(r, state):
    """Has promtool take the node's metrics in that state for 20 minutes."""
    end = time.time() + 60
    while state not in r.get(0, "/ready")[1]:
        time.time() < end or could_not_run("the node never said", state)
        time.sleep(0.2)
    time.sleep(3)
    metrics, ready = r.get(0, "/metrics")[1], r.get(0, "/ready")
    ready[0] == 503 or could_not_run("the state did not last")
    samples = [line.rsplit(" ", 1) for line in metrics.splitlines() if line.startswith("fleetwarm_")]
    test = {"interval": "1m", "input_series": [{"series": name, "values": f"{float(n):f}+0x20"} for name, n in samples]}
    test["promql_expr_test"] = [{"expr": BOTH, "eval_time": "20m", "exp_samples": [{"labels": "{}", "value": 2}]}]
    file = r.data(0).with_name("test.json")
    file.write_text(json.dumps({"rule_files": [str(RULES)], "tests": [test]}))
    fire = subprocess.run([os.environ["PROMTOOL"], "test", "rules", file], capture_output=True).returncode == 0
    print(f"/ready says {ready}: expected both alerts on readiness to fire; got {fire}")
    print(f"  fleetwarm_node_ready is {dict(samples)['fleetwarm_node_ready']}")
    status = r.admin("status").returncode
    print(f"  status exits with {status}")
    return fire and status == 1


def main():
    r = Rig(1, disks=True)
    c = Clients(r, "256m")
    assert c("fill", "pay", 200, 20_000) == ["200"]
    c("watch", "first", "pay")
    r.disk(0, sync_ms=-1)
    if not alerts_fire(r, "stalled"):
        could_not_run("the control failed")
    r.disk(0, free=10 << 20)
    r.kill(0, how=signal.SIGTERM)
    r.start(0)
    c("watch", "second", "pay")
    return not alerts_fire(r, "no room for packs")


case(main)
