# docs/kubernetes.md says how to install this chart.

# The image of deploy/Dockerfile.
image: fleetwarm:0.7.0
# Whether it was built for arm64 too. If not, a pod that opts in is kept to x86-64 hosts.
imageHasArm: true

# The user and group of the chart's own pods. Make it "" where the cluster chooses them, as OpenShift does.
user: 10001

# A secret in the release's namespace that has the fleet key as "fleet.key".
fleetKeySecret: fleetwarm-key

nodes:
  # 3, 5 or 7. "helm upgrade" changes it while the cache serves.
  count: 5
  # More words for "fleetwarm node", such as [--disk-quota, 100G].
  options: []
  # The default --disk-quota of 20G, up to 10G of packs, and slack. It cannot change after the install.
  storage: 40Gi
  # Empty for the default class.
  storageClassName: ""
  resources:
    requests: {cpu: "1", memory: 1Gi}
    limits: {memory: 1536Mi}

relays:
  # One on each host, which downloads a pack once for all pods there. It is off because it takes memory on every
  # host. Turn it on when many pods start at once and fill the nodes' links. See journal/relays-and-near-nodes.md.
  enabled: false
  # They should reach every host that runs pods which opt in.
  nodeSelector: {kubernetes.io/os: linux, kubernetes.io/arch: amd64}
  tolerations: []
  # A relay keeps packs in a seventh of its limit.
  resources:
    requests: {cpu: 100m, memory: 512Mi}
    limits: {memory: 1Gi}

keys:
  # Each gets the secrets fleetwarm-NAME and fleetwarm-NAME-reader in its namespace:
  #   - {name: shop, namespace: production}
  services: []
  # Needed for those: an image that you trust, whose entry point is kubectl. It never sees the fleet key.
  kubectlImage: ""

expiry:
  # The text for "fleetwarm expire --policy". While it is empty, nothing expires.
  policy: ""
  schedule: "@hourly"
  # Otherwise a policy counts its time anew whenever a node crashes, is removed or loses its volume.
  ignoreLostUses: false

jobs:
  # For the Jobs that store keys, expire builds and change the members. Empty for those of the nodes.
  resources: {}
  # The removal of members fails after so long. Keep it below Helm's --timeout, which is 300 s by default.
  removalSeconds: 240

# Whether a pod can opt in with an annotation, where Kubernetes has MutatingAdmissionPolicy.
# Only one release in a cluster can have this on.
annotation: true
# Its version, v1 or v1beta1. Only "helm template" needs this, as it cannot ask the cluster.
policyVersion: ""
