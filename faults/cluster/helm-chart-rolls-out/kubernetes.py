"""A real API server with its controllers, and a stand-in for the kubelet."""

import base64
import json
import os
import re
import subprocess
import time
from pathlib import Path

from boxes import run

BIN = Path(os.environ["KUBERNETES_BIN"])
ADDRESS = "192.0.2.1"


def eventually(what, find):
    deadline = time.monotonic() + 300
    while not (found := find()):
        assert time.monotonic() < deadline, f"never: {what}"
        time.sleep(0.2)
    print(what, flush=True)
    return found


class ControlPlane:
    def __init__(self, work):
        self.work, self.certificate = work, work / "certs/apiserver.crt"
        signer = work / "signer.pem"
        run("ip", "link", "set", "lo", "up")
        run("openssl", "genrsa", "-out", signer, "2048")
        (work / "tokens").write_text("secret,admin,1,system:masters\n")
        cluster = {"server": f"https://{ADDRESS}:6443", "certificate-authority": str(self.certificate)}
        config = {"apiVersion": "v1", "kind": "Config", "current-context": "it"}
        config["clusters"] = [{"name": "it", "cluster": cluster}]
        config["users"] = [{"name": "it", "user": {"token": "secret"}}]
        config["contexts"] = [{"name": "it", "context": {"cluster": "it", "user": "it"}}]
        (work / "config").write_text(json.dumps(config))
        os.environ.update(KUBECONFIG=str(work / "config"), HOME=str(work))
        self.start("etcd", f"--data-dir={work}/etcd")
        self.start(
            "kube-apiserver",
            *["--etcd-servers=http://127.0.0.1:2379", f"--advertise-address={ADDRESS}", f"--cert-dir={work}/certs"],
            *[f"--service-account-key-file={signer}", f"--service-account-signing-key-file={signer}"],
            *["--service-account-issuer=test", f"--token-auth-file={work}/tokens", "--authorization-mode=RBAC"],
            *["--feature-gates=MutatingAdmissionPolicy=true", "--service-cluster-ip-range=198.51.100.0/24"],
            "--runtime-config=admissionregistration.k8s.io/v1beta1=true",
        )
        eventually("the API server is ready", lambda: self.call("kubectl get --raw /readyz").returncode == 0)
        self.start("kube-controller-manager", f"--kubeconfig={work}/config", "--leader-elect=false", "--secure-port=0")

    def start(self, program, *arguments):
        with (self.work / f"{program}.log").open("w") as log:
            subprocess.Popen([BIN / program, *arguments], stdout=log, stderr=log)

    def call(self, words, *more, text=None):
        program, *rest = words.split()
        return subprocess.run([BIN / program, *rest, *more], input=text, capture_output=True, text=True)

    def must(self, words, *more, text=None):
        done = self.call(words, *more, text=text)
        assert done.returncode == 0, f"{words}: {done.stderr}"
        return done.stdout

    def get(self, namespace, what):
        return json.loads(self.must(f"kubectl get -o json --ignore-not-found -n {namespace} {what}") or "{}")

    def pods(self, namespace, prefix, count=1):
        def find():
            found = [
                p for p in self.get(namespace, "pods").get("items", []) if p["metadata"]["name"].startswith(prefix)
            ]
            return found if len(found) == count else None

        return eventually(f"{count} of {prefix} are there", find)


class Kubelet:
    def __init__(self, api, network, images, work):
        self.api, self.network, self.images, self.work, self.boxes = api, network, images, work, []

    def give_address(self, pod):
        spec, name = pod["spec"], pod["metadata"]["name"]
        short = f"{name}.{spec.get('subdomain')}"
        self.network.add(name, *([short, f"{short}.{pod['metadata']['namespace']}.svc"] if "subdomain" in spec else []))

    def start(self, pod):
        """Runs its init containers to their ends, and returns its one container."""
        if pod["metadata"]["name"] not in self.network.hosts:
            self.give_address(pod)
        volumes = {volume["name"]: self.fill(pod, volume) for volume in pod["spec"]["volumes"]}
        for container in pod["spec"].get("initContainers", []):
            assert self.start_container(pod, container, volumes).process.wait() == 0, f"{container['name']} failed"
        (container,) = pod["spec"]["containers"]
        return self.start_container(pod, container, volumes)

    def fill(self, pod, volume):
        namespace, group = pod["metadata"]["namespace"], pod["spec"]["securityContext"].get("fsGroup", 0)
        files, mode = {}, 0o644
        if "secret" in volume:
            secret = self.api.get(namespace, f"secret/{volume['secret']['secretName']}")
            assert secret or volume["secret"].get("optional"), f"{volume} is missing"
            files = {name: base64.b64decode(data).decode() for name, data in secret.get("data", {}).items()}
            mode = volume["secret"]["defaultMode"]
        elif "configMap" in volume:
            files = self.api.get(namespace, f"configmap/{volume['configMap']['name']}")["data"]
        elif "projected" in volume:
            token = self.api.must(f"kubectl create token -n {namespace} {pod['spec']['serviceAccountName']}")
            files = {"token": token.strip(), "namespace": namespace, "ca.crt": self.api.certificate.read_text()}
        folder = self.work / f"{pod['metadata']['name']}-{volume['name']}"
        folder.mkdir()
        folder.chmod(0o777)
        for name, text in files.items():
            (folder / name).write_text(text)
            (folder / name).chmod(mode)
            os.chown(folder / name, 0, group)
        return folder

    def start_container(self, pod, container, volumes):
        name, image = pod["metadata"]["name"], self.images[container["image"]]
        env = {"KUBERNETES_SERVICE_HOST": ADDRESS, "KUBERNETES_SERVICE_PORT": "6443"}

        def expand(text):
            return re.sub(r"\$\((\w+)\)", lambda match: env.get(match[1], match[0]), text)

        for variable in container.get("env", []):
            assert "value" in variable or variable["valueFrom"]["fieldRef"]["fieldPath"] == "metadata.name"
            env[variable["name"]] = expand(variable.get("value", name))
        command = [expand(word) for word in container.get("command", image.entry) + container.get("args", [])]
        user = (pod["spec"]["securityContext"] | container.get("securityContext", {})).get("runAsUser", image.user)
        mounts = [
            (
                volumes[mount["name"]] / mount.get("subPath", ""),
                mount["mountPath"],
                "ro" if mount.get("readOnly") else "rw",
            )
            for mount in container["volumeMounts"]
        ]
        self.boxes.append(image.start(name, command, user, env, mounts))
        return self.boxes[-1]
