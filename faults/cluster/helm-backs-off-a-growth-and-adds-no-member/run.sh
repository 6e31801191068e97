#!/bin/sh
# A growth from three nodes to seven waits for hosts, and a "helm upgrade" to five then exits with 0 and adds no member, so five pods run a cluster of three.
: "${KUBERNETES_BIN:=${XDG_CACHE_HOME:-$HOME/.cache}/fleetwarm-tests/kubernetes-1.34.3/bin}"
export KUBERNETES_BIN
[ -x "${KUBERNETES_BIN-}/helm" ] || {
  echo "the case could not run: KUBERNETES_BIN must name a folder with helm, etcd and Kubernetes' programs"
  exit 2
}
. "$(dirname "$0")/../../lib/boxes/enter.sh"
