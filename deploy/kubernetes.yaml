# Five cache nodes, as the Helm chart has them by default. docs/runbook.md says how far this was tested.
# It needs the image of deploy/Dockerfile, and the fleet key:
#   kubectl create secret generic fleetwarm-key --from-file=fleet.key
apiVersion: v1
kind: Service
metadata:
  name: fleetwarm
spec:
  clusterIP: None
  # A node becomes ready by pulling from its peers, so their names must resolve before that.
  publishNotReadyAddresses: true
  selector:
    app.kubernetes.io/name: fleetwarm
  ports:
    - name: cache
      port: 7400
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: fleetwarm
spec:
  maxUnavailable: 1
  # Do not add "unhealthyPodEvictionPolicy: AlwaysAllow". Nodes that lack files are not ready, but
  # may hold the last copies of entries, and it would let a drain evict them together.
  selector:
    matchLabels:
      app.kubernetes.io/name: fleetwarm
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: fleetwarm
spec:
  serviceName: fleetwarm
  # This must match --peers below. To change it later, also run 'fleetwarm members'.
  replicas: 5
  # No node of a new cluster is ready until all have started, so they cannot start one by one.
  podManagementPolicy: Parallel
  # A rolling update of parallel pods ignores the disruption budget and the pods that it has not
  # reached, so with two nodes down it takes a third. Evict the pods instead, as the runbook shows.
  updateStrategy:
    type: OnDelete
  selector:
    matchLabels:
      app.kubernetes.io/name: fleetwarm
  template:
    metadata:
      labels:
        app.kubernetes.io/name: fleetwarm
      annotations:
        prometheus.io/scrape: "true"
        prometheus.io/port: "7400"
        cluster-autoscaler.kubernetes.io/safe-to-evict-local-volumes: tmp
    spec:
      automountServiceAccountToken: false
      nodeSelector: {kubernetes.io/arch: amd64}
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        fsGroup: 10001
        seccompProfile:
          type: RuntimeDefault
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels:
                  app.kubernetes.io/name: fleetwarm
      containers:
        - name: node
          image: fleetwarm:0.7.0
          args:
            - node
            - --listen
            - 0.0.0.0:7400
            - --advertise
            - $(POD_NAME).fleetwarm:7400
            - --peers
            - fleetwarm-0.fleetwarm:7400,fleetwarm-1.fleetwarm:7400,fleetwarm-2.fleetwarm:7400,fleetwarm-3.fleetwarm:7400,fleetwarm-4.fleetwarm:7400
            - --data
            - /var/lib/fleetwarm/node
            - --key-file
            - /etc/fleetwarm/fleet.key
          env:
            - name: POD_NAME
              valueFrom:
                fieldRef:
                  fieldPath: metadata.name
          ports:
            - name: cache
              containerPort: 7400
          # A node listens once its store is open, which takes minutes on a slow disk. It exits by
          # itself if that makes no headway for a minute, so this allows an hour.
          startupProbe:
            httpGet: {path: /live, port: cache}
            periodSeconds: 2
            failureThreshold: 1800
          livenessProbe:
            httpGet: {path: /live, port: cache}
            timeoutSeconds: 5
          readinessProbe:
            httpGet: {path: /ready, port: cache}
            periodSeconds: 2
          resources:
            requests: {cpu: "1", memory: 1Gi}
            limits: {memory: 1536Mi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities:
              drop: [ALL]
          volumeMounts:
            - {name: data, mountPath: /var/lib/fleetwarm}
            - {name: key, mountPath: /etc/fleetwarm, readOnly: true}
            # RocksDB unpacks its native library here.
            - {name: tmp, mountPath: /tmp}
      volumes:
        - name: key
          secret:
            secretName: fleetwarm-key
            defaultMode: 0440
        - name: tmp
          emptyDir: {}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests:
            storage: 40Gi # The default --disk-quota of 20G, up to 10G of packs, and slack.
