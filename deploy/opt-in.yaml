# Starts a pod's JVM on shared code, with its image and command as they are. docs/kubernetes.md explains it.
# Put your container, secret and cache here, and then:
#   kubectl patch deployment shop --patch-file opt-in.yaml
spec:
  template:
    metadata:
      annotations:
        # Keep the names that your pod has here already.
        cluster-autoscaler.kubernetes.io/safe-to-evict-local-volumes: fleetwarm-agent
    spec:
      # If you have built the image for x86-64 only:
      # nodeSelector: {kubernetes.io/arch: amd64}
      containers:
        - name: shop
          env:
            - name: FLEETWARM_CACHE
              value: fleetwarm-0.fleetwarm.fleetwarm.svc:7400,fleetwarm-1.fleetwarm.fleetwarm.svc:7400,fleetwarm-2.fleetwarm.fleetwarm.svc:7400,fleetwarm-3.fleetwarm.fleetwarm.svc:7400,fleetwarm-4.fleetwarm.fleetwarm.svc:7400
            - {name: FLEETWARM_KEY_FILE, value: /etc/fleetwarm-agent/key}
            # With the chart's relays:
            # - {name: FLEETWARM_RELAY, value: fleetwarm-relay.fleetwarm.svc:7401}
            # Add --name and your image, where your pipeline can change that with each release.
            - {name: FLEETWARM_OPTIONS, value: --metrics 0.0.0.0:7402 --auto-seed}
            - {name: LD_PRELOAD, value: /opt/fleetwarm-agent/lib/libfleetwarm.so}
          ports:
            - {name: fleetwarm, containerPort: 7402}
          volumeMounts:
            - {name: fleetwarm-agent, mountPath: /opt/fleetwarm-agent, readOnly: true}
            - {name: fleetwarm-key, mountPath: /etc/fleetwarm-agent, readOnly: true}
      initContainers:
        - name: fleetwarm
          image: fleetwarm:0.7.0
          command: [/bin/sh, /opt/fleetwarm/deploy/copy-agent.sh, /opt/fleetwarm-agent]
          volumeMounts:
            - {name: fleetwarm-agent, mountPath: /opt/fleetwarm-agent}
          # If the namespace has a LimitRange, put your container's resources here.
          resources:
            requests: {cpu: 100m, memory: 32Mi}
            limits: {cpu: 100m, memory: 32Mi}
          securityContext:
            # If the pod has "runAsUser: 0", name another user here.
            runAsNonRoot: true
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
            seccompProfile: {type: RuntimeDefault}
      volumes:
        - {name: fleetwarm-agent, emptyDir: {}}
        # Without this secret the service starts cold.
        - {name: fleetwarm-key, secret: {secretName: fleetwarm-shop, optional: true}}
