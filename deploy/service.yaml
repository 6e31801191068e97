# A JVM service from deploy/service.Dockerfile, beside the nodes of deploy/kubernetes.yaml.
# docs/deploys.md has the commands for a rollout and a rollback. "v42" stands for the version.
# "run-0" must be new each time, so that no earlier seeder or Job answers for this one.
apiVersion: v1
kind: ConfigMap
metadata:
  name: shop-fleetwarm
  labels: {stage: seed}
data:
  FLEETWARM_CACHE: fleetwarm-0.fleetwarm:7400,fleetwarm-1.fleetwarm:7400,fleetwarm-2.fleetwarm:7400,fleetwarm-3.fleetwarm:7400,fleetwarm-4.fleetwarm:7400
  FLEETWARM_KEY_FILE: /etc/fleetwarm/key
---
# Seeders serve real traffic as any other instance does.
apiVersion: v1
kind: Service
metadata:
  name: shop
  labels: {stage: seed}
spec:
  selector: {app: shop}
  ports:
    - {name: http, port: 80, targetPort: http}
---
# Only these hold the key that can publish.
apiVersion: apps/v1
kind: Deployment
metadata:
  name: shop-seeder
  labels: {stage: seed}
spec:
  replicas: 2
  selector:
    matchLabels: {app: shop, role: seeder}
  template:
    metadata:
      labels: {app: shop, role: seeder}
      annotations:
        prometheus.io/scrape: "true"
        prometheus.io/port: "9404"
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
      containers:
        - name: shop
          image: shop:v42
          envFrom:
            - configMapRef: {name: shop-fleetwarm}
          env:
            - name: FLEETWARM_OPTIONS
              # The build is seeded once the service's own metric has counted so many requests.
              value: >-
                --seed --name v42 --run run-0 --program service.jar --metrics 0.0.0.0:9404 --requests 20000
                --counter http://127.0.0.1:8080/actuator/prometheus#http_server_requests_seconds_count{uri="/"}
          ports:
            - {name: http, containerPort: 8080}
            - {name: fleetwarm, containerPort: 9404}
          readinessProbe:
            tcpSocket: {port: http}
            periodSeconds: 1
          resources:
            requests: {cpu: "1", memory: 1Gi}
            limits: {memory: 1Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities:
              drop: [ALL]
          volumeMounts:
            - {name: key, mountPath: /etc/fleetwarm, readOnly: true}
            - {name: tmp, mountPath: /tmp}
      volumes:
        - name: key
          secret:
            secretName: shop-seeder-key
            defaultMode: 0440
            items: [{key: seeder.key, path: key}]
        - name: tmp
          emptyDir: {}
---
# It completes once the build is seeded, and otherwise fails with the reason in its log.
apiVersion: batch/v1
kind: Job
metadata:
  name: shop-await-run-0
  labels: {stage: seed}
spec:
  backoffLimit: 0
  ttlSecondsAfterFinished: 3600
  template:
    spec:
      restartPolicy: Never
      automountServiceAccountToken: false
      nodeSelector: {kubernetes.io/arch: amd64}
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        fsGroup: 10001
        seccompProfile:
          type: RuntimeDefault
      containers:
        - name: await
          image: fleetwarm:0.7.0
          args: [await, --name, v42, --run, run-0, --timeout, 10m]
          envFrom:
            - configMapRef: {name: shop-fleetwarm}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities:
              drop: [ALL]
          volumeMounts:
            - {name: key, mountPath: /etc/fleetwarm, readOnly: true}
            - {name: tmp, mountPath: /tmp}
      volumes:
        - name: key
          secret:
            secretName: shop-reader-key
            defaultMode: 0440
            items: [{key: reader.key, path: key}]
        - name: tmp
          emptyDir: {}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: shop
  labels: {stage: roll}
spec:
  replicas: 20
  selector:
    matchLabels: {app: shop, role: instance}
  template:
    metadata:
      labels: {app: shop, role: instance}
      annotations:
        prometheus.io/scrape: "true"
        prometheus.io/port: "9404"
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
      containers:
        - name: shop
          image: shop:v42
          envFrom:
            - configMapRef: {name: shop-fleetwarm}
          env:
            - name: FLEETWARM_OPTIONS
              value: --name v42 --metrics 0.0.0.0:9404
          ports:
            - {name: http, containerPort: 8080}
            - {name: fleetwarm, containerPort: 9404}
          readinessProbe:
            tcpSocket: {port: http}
            periodSeconds: 1
          resources:
            requests: {cpu: "1", memory: 1Gi}
            limits: {memory: 1Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities:
              drop: [ALL]
          volumeMounts:
            - {name: key, mountPath: /etc/fleetwarm, readOnly: true}
            - {name: tmp, mountPath: /tmp}
      volumes:
        - name: key
          secret:
            secretName: shop-reader-key
            defaultMode: 0440
            items: [{key: reader.key, path: key}]
        - name: tmp
          emptyDir: {}
