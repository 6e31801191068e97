import json
import os
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from boxes import Image, Network, image_name, installation, run
from kubelet import Kubelet, eventually, get
from kubernetes import ControlPlane

launcher, work = Path(sys.argv[1]).resolve(), Path(sys.argv[2])
home = installation(launcher)
chart = home / "deploy/helm/fleetwarm"
WITHOUT_A_HOST = ("fleetwarm-5", "fleetwarm-6")


def run_pods():
    """Starts new pods, stops deleted ones, and reports Jobs' ends. Tells whether all Jobs have ended."""
    pods = {pod["metadata"]["uid"]: pod for pod in api.get("fleetwarm", "pods").get("items", [])}
    for uid in set(boxes) - set(pods):
        box = boxes.pop(uid)
        box.process.poll() is not None or box.stop()
    for uid, pod in pods.items():
        if pod["metadata"]["name"] in WITHOUT_A_HOST:
            continue
        elif uid not in boxes:
            boxes[uid] = kubelet.start(pod)
        elif (status := boxes[uid].process.poll()) is not None and not boxes[uid].ports:
            phase = json.dumps({"status": {"phase": "Failed" if status else "Succeeded"}})
            name = pod["metadata"]["name"]
            api.call(f"kubectl patch pod {name} -n fleetwarm --subresource=status --type=merge -p", phase)
    return all(job["status"].get("conditions") for job in api.get("fleetwarm", "jobs").get("items", []))


def nodes():
    return sorted((box for box in boxes.values() if box.ports), key=lambda box: box.name)


def settle(count):
    def is_settled():
        return run_pods() and len(nodes()) == count and all(get(node, 7400, "/live") for node in nodes())

    eventually(f"{count} pods run, and no Job does", is_settled, step=1)


def upgrade(count):
    with ThreadPoolExecutor() as pool:
        words = f"helm upgrade fleetwarm -n fleetwarm --reuse-values --set=nodes.count={count}"
        helm = pool.submit(api.call, words, chart)
        eventually("Helm has ended", lambda: (run_pods(), helm.done())[1], step=1)
    return helm.result().returncode


def members_after_an_upgrade_to_five():
    """Gives None if Helm fails."""
    if upgrade(5) != 0:
        return None
    settle(5)
    members = len(eventually("a node tells its members", lambda: get(nodes()[0], 7400, "/members")).split())
    ready = sum(bool(get(node, 7400, "/ready")) for node in nodes())
    print(
        f"expected: 5 members, or Helm fails\ngot:      exit 0, {members} members, {ready} of 5 pods ready", flush=True
    )
    return members


def is_growth_waiting():
    run_pods()
    return any(box.name.startswith("fleetwarm-add-") and "waiting for" in box.output() for box in boxes.values())


os.umask(0o022)
run("mount", "-t", "tmpfs", "none", work)
network = Network()
network.add("builder")
for i in range(7):
    network.add(f"fleetwarm-{i}", f"fleetwarm-{i}.fleetwarm", f"fleetwarm-{i}.fleetwarm.fleetwarm.svc")
api = ControlPlane(work)
images = {image_name(home): Image(work / "image", Path(os.environ["JAVA_HOME"]), network)}
kubelet, boxes = Kubelet(api, network, images, work, limits_memory=False), {}
try:
    run("cp", "-a", home, work / "distribution")
    run("rm", "-rf", work / "distribution/class-data")
    (work / "Dockerfile").write_text((home / "deploy/Dockerfile").read_text().replace("RUN ", "# "))  # Only saves time.
    images[image_name(home)].build(work / "Dockerfile", work / "distribution", {}, images)
    api.must("kubectl create namespace fleetwarm")
    run(home / "fleetwarm", "keygen", work / "fleet.key")
    api.must(f"kubectl create secret generic fleetwarm-key -n fleetwarm --from-file={work}/fleet.key")
    api.must("helm install fleetwarm -n fleetwarm --set=nodes.count=3", chart)
    eventually("all are ready", lambda: run_pods() and sum(bool(get(n, 7400, "/ready")) for n in nodes()) == 3, step=1)
    print("== on five hosts: from three to seven, and then to five", flush=True)
    assert upgrade(7) == 0, "the growth was refused"
    eventually("its Job waits for the pods that have no host", is_growth_waiting, step=1)
    members = members_after_an_upgrade_to_five()
    print("== control: to five again, with no growth to seven before it", flush=True)
    assert members_after_an_upgrade_to_five() == 5, "the control failed"
except Exception as failure:
    kubelet.report(failure)
    sys.exit(2)
sys.exit(int(members not in (5, None)))
