import sys
import time
from pathlib import Path

from boxes import Network, installation, run
from kubelet import eventually
from kubernetes import ControlPlane

launcher, work = Path(sys.argv[1]).resolve(), Path(sys.argv[2])
home = installation(launcher)
chart = home / "deploy/helm/fleetwarm"
JOBS = "count/jobs.batch"
UPGRADE = "upgrade", chart, "--reuse-values", "--set=nodes.count=5"


def ends_the_removal(namespace, command, *more, has_account=True):
    def pods():
        return api.must(f"kubectl get pods -n {namespace} -o name -l job-name=fleetwarm-remove").split()

    api.must(f"helm install fleetwarm -n {namespace} --create-namespace --set=annotation=false,nodes.count=5", chart)
    ready = '{"status": {"phase": "Running", "conditions": [{"type": "Ready", "status": "True"}]}}'
    for i in range(5):
        api.pods(namespace, f"fleetwarm-{i}")
        api.must(f"kubectl patch pod fleetwarm-{i} -n {namespace} --subresource=status --type=merge -p", ready)
    eventually("all are ready", lambda: api.get(namespace, "sts/fleetwarm")["status"].get("readyReplicas") == 5)
    if has_account:
        api.must(f"kubectl create quota jobs -n {namespace} --hard={JOBS}=1")
        eventually("the quota counts", lambda: api.get(namespace, "quota/jobs")["status"].get("used") == {JOBS: "0"})
    else:
        api.must(f"kubectl delete serviceaccount fleetwarm-remove --ignore-not-found -n {namespace}")
    shrink = api.call(f"helm upgrade fleetwarm -n {namespace} --reuse-values --set=nodes.count=3 --timeout=5s", chart)
    assert shrink.returncode != 0, "the upgrade did not fail"
    eventually("the removal has a pod", pods)
    done = api.call(f"helm {command} fleetwarm -n {namespace} --timeout=60s", *more)
    print(f"== {namespace}\nexpected: it passes\ngot:      {done.stderr.strip() if done.returncode else 'it passes'}")
    end = time.monotonic() + 30
    while pods() and time.monotonic() < end:
        time.sleep(0.2)
    print(f"expected: 0 pods of the removal\ngot:      {len(pods())}", flush=True)
    return done.returncode == 0 and not pods()


try:
    run("mount", "-t", "tmpfs", "none", work)
    Network()
    api = ControlPlane(work)
    results = [
        ends_the_removal("upgrade", *UPGRADE),
        ends_the_removal("rollback", "rollback", "1"),
        ends_the_removal("uninstall", "uninstall"),
        ends_the_removal("upgrade-of-an-old-chart", *UPGRADE, has_account=False),
        ends_the_removal("uninstall-of-an-old-chart", "uninstall", has_account=False),
    ]
    for kept in "upgrade", "rollback", "upgrade-of-an-old-chart":
        results.append(bool(api.get(kept, "serviceaccount/fleetwarm-remove")))
        print(f"after the {kept}, the next removal has an owner: {results[-1]}")
except Exception as failure:
    print("the case could not run:", repr(failure))
    sys.exit(2)
sys.exit(int(not all(results)))
