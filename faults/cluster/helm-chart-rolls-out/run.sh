#!/bin/sh
# Installs the Helm chart on a real API server, and runs the pods that come of it until a service that opted in is warm.
[ -x "${KUBERNETES_BIN-}/helm" ] || {
  echo "the case could not run: KUBERNETES_BIN must name a folder with helm, etcd and Kubernetes' programs"
  exit 2
}
. "$(dirname "$0")/../../lib/boxes/enter.sh"
