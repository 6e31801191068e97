import sys
from pathlib import Path

from boxes import Network, installation, run
from kubelet import eventually
from kubernetes import ControlPlane

launcher, work = Path(sys.argv[1]).resolve(), Path(sys.argv[2])
home = installation(launcher)
chart = home / "deploy/helm/fleetwarm"
JOBS = "count/jobs.batch"


def helm_works(namespace, most_jobs):
    api.must(f"helm install fleetwarm -n {namespace} --create-namespace --set=annotation=false,nodes.count=3", chart)
    api.must(f"kubectl create job another -n {namespace} --image=another")
    api.must(f"kubectl create quota jobs -n {namespace} --hard={JOBS}={most_jobs}")
    ready = '{"status": {"phase": "Running", "conditions": [{"type": "Ready", "status": "True"}]}}'
    for i in range(3):
        api.pods(namespace, f"fleetwarm-{i}")
        api.must(f"kubectl patch pod fleetwarm-{i} -n {namespace} --subresource=status --type=merge -p", ready)
    eventually("all are ready", lambda: api.get(namespace, "sts/fleetwarm")["status"].get("readyReplicas") == 3)
    eventually("the quota counts", lambda: api.get(namespace, "quota/jobs")["status"].get("used") == {JOBS: "1"})
    is_right = True
    for command, *more in ("upgrade", chart, "--reuse-values"), ("rollback", "1"), ("uninstall",):
        done = api.call(f"helm {command} fleetwarm -n {namespace} --timeout=20s", *more)
        print(f"expected: helm {command} passes\ngot:      {done.stderr.strip() if done.returncode else 'it passes'}")
        is_right &= done.returncode == 0
    return is_right


try:
    run("mount", "-t", "tmpfs", "none", work)
    Network()
    api = ControlPlane(work)
    print("== control: the quota has room")
    assert helm_works("roomy", 9), "the control failed"
    print("== it has none")
    is_right = helm_works("full", 1)
except Exception as failure:
    print("the case could not run:", repr(failure))
    sys.exit(2)
sys.exit(int(not is_right))
