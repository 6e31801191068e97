{{/* Adds to an annotated pod what deploy/opt-in.yaml adds by hand, and its name and relay. */}}
{{- with $version := include "fleetwarm.policyVersion" . }}
{{/* One name for all releases, so that a second cannot take over the first one's pods. */}}
{{- $name := "fleetwarm" }}
apiVersion: {{ $version }}
kind: MutatingAdmissionPolicy
metadata: {name: {{ $name }}}
spec:
  # A pod that cannot be changed starts as it is.
  failurePolicy: Ignore
  reinvocationPolicy: Never
  matchConstraints:
    resourceRules:
      - {apiGroups: [""], apiVersions: [v1], operations: [CREATE], resources: [pods]}
  matchConditions:
    - name: opts-in
      expression: object.metadata.?annotations["fleetwarm/key-secret"].orValue("") != ""
    - name: has-that-container
      expression: >
        !("fleetwarm/container" in object.metadata.?annotations.orValue({})) ||
        object.spec.containers.exists(c, c.name == object.metadata.annotations["fleetwarm/container"])
    - name: has-none-of-our-names
      expression: >
        !object.spec.?volumes.orValue([]).exists(v, v.name in ["fleetwarm-agent", "fleetwarm-key"]) &&
        !object.spec.?initContainers.orValue([]).exists(c, c.name == "fleetwarm") &&
        !object.spec.containers.exists(c, c.name == "fleetwarm" ||
          (c.?volumeMounts.orValue([]).map(m, m.mountPath) + c.?volumeDevices.orValue([]).map(d, d.devicePath))
            .exists(path, path in ["/opt/fleetwarm-agent", "/etc/fleetwarm-agent"]))
    # The mirror of a static pod may name no secret.
    - name: is-no-mirror
      expression: '!object.metadata.?annotations["kubernetes.io/config.mirror"].hasValue()'
    - name: runs-on-linux
      expression: >
        object.spec.?os.name.orValue("linux") == "linux" &&
        object.spec.?nodeSelector["kubernetes.io/os"].orValue("linux") == "linux"
    - name: may-run-on-x86-64
      expression: >
        object.spec.?nodeSelector["kubernetes.io/arch"].orValue("amd64") == "amd64" &&
        (!object.spec.?affinity.nodeAffinity.requiredDuringSchedulingIgnoredDuringExecution.hasValue() ||
          object.spec.affinity.nodeAffinity.requiredDuringSchedulingIgnoredDuringExecution.nodeSelectorTerms.exists(t,
            t.?matchExpressions.orValue([]).all(e,
              e.key != "kubernetes.io/arch" || (e.operator == "In") == ("amd64" in e.?values.orValue([])))))
  variables:
    - name: annotations
      expression: object.metadata.annotations
    - name: index
      expression: >
        "fleetwarm/container" in variables.annotations
          ? object.spec.containers.map(c, c.name).indexOf(variables.annotations["fleetwarm/container"]) : 0
    - name: container
      expression: object.spec.containers[variables.index]
    - name: at
      expression: '"/spec/containers/" + string(variables.index)'
    - name: own
      expression: variables.container.?env.orValue([]).map(e, e.name)
    # A name has at most 128 characters.
    - name: image
      expression: >
        variables.container.image.contains("@") ? variables.container.image.find("^[^@]*@.{0,19}") : variables.container.image
    - name: name
      expression: variables.image.find(".{1,128}$")
    - name: hasPortFree
      expression: >
        !object.spec.?hostNetwork.orValue(false) && (object.spec.containers + object.spec.?initContainers.orValue([])).all(c,
          c.?ports.orValue([]).all(p, p.containerPort != 7402 && p.?name.orValue("") != "fleetwarm"))
    - name: evictable
      expression: variables.annotations[?"cluster-autoscaler.kubernetes.io/safe-to-evict-local-volumes"]
  mutations:
    - patchType: JSONPatch
      jsonPatch:
        # The autoscaler keeps a host for a pod with a local volume that is not named here.
        expression: >
          [JSONPatch{op: "add", path: "/metadata/annotations/cluster-autoscaler.kubernetes.io~1safe-to-evict-local-volumes",
            value: (variables.evictable.hasValue() ? variables.evictable.value() + "," : "") + "fleetwarm-agent"}]
    {{- if not $.Values.imageHasArm }}
    - patchType: JSONPatch
      jsonPatch:
        # The init container runs on no other host.
        expression: >
          (has(object.spec.nodeSelector) ? [] : [JSONPatch{op: "add", path: "/spec/nodeSelector", value: {}}]) +
          [JSONPatch{op: "add", path: "/spec/nodeSelector/kubernetes.io~1arch", value: "amd64"}]
    {{- end }}
    - patchType: JSONPatch
      jsonPatch:
        # With the service's own resources, the init container passes any LimitRange and adds nothing to the pod's.
        expression: >
          (has(object.spec.volumes) ? [] : [JSONPatch{op: "add", path: "/spec/volumes", value: []}]) +
          (has(object.spec.initContainers) ? [] : [JSONPatch{op: "add", path: "/spec/initContainers", value: []}]) +
          [
            JSONPatch{op: "add", path: "/spec/volumes/-", value: Object.spec.volumes{
              name: "fleetwarm-agent", emptyDir: Object.spec.volumes.emptyDir{}}},
            JSONPatch{op: "add", path: "/spec/volumes/-", value: Object.spec.volumes{
              name: "fleetwarm-key",
              secret: Object.spec.volumes.secret{secretName: variables.annotations["fleetwarm/key-secret"], optional: true}}},
            JSONPatch{op: "add", path: "/spec/initContainers/-", value: Object.spec.initContainers{
              name: "fleetwarm",
              image: {{ quote $.Values.image }},
              command: ["/bin/sh", "/opt/fleetwarm/deploy/copy-agent.sh", "/opt/fleetwarm-agent"],
              volumeMounts: [Object.spec.initContainers.volumeMounts{name: "fleetwarm-agent", mountPath: "/opt/fleetwarm-agent"}],
              securityContext: Object.spec.initContainers.securityContext{
                runAsNonRoot: true, allowPrivilegeEscalation: false, readOnlyRootFilesystem: true,
                capabilities: Object.spec.initContainers.securityContext.capabilities{drop: ["ALL"]},
                seccompProfile: Object.spec.initContainers.securityContext.seccompProfile{type: "RuntimeDefault"}}}}
          ] + (!has(variables.container.resources) ? [] : [JSONPatch{op: "copy", from: variables.at + "/resources",
            path: "/spec/initContainers/" + string(size(object.spec.?initContainers.orValue([]))) + "/resources"}])
    - patchType: JSONPatch
      jsonPatch:
        # It runs as the image's user, or as the one that the pod or the cluster chooses, but not as root.
        expression: >
          object.spec.?securityContext.runAsUser.orValue(1) != 0 ? [] : [JSONPatch{op: "add", value: 10001,
            path: "/spec/initContainers/" + string(size(object.spec.initContainers) - 1) + "/securityContext/runAsUser"}]
    - patchType: JSONPatch
      jsonPatch:
        # The container's own variables win, but LD_PRELOAD and the options are extended.
        expression: >
          (has(variables.container.env) ? [] : [JSONPatch{op: "add", path: variables.at + "/env", value: []}]) +
          (has(variables.container.volumeMounts) ? [] : [JSONPatch{op: "add", path: variables.at + "/volumeMounts", value: []}]) +
          [
            ["FLEETWARM_CACHE", {{ include "fleetwarm.cache" $ | quote }}],
            ["FLEETWARM_KEY_FILE", "/etc/fleetwarm-agent/key"],
            {{- if $.Values.relays.enabled }}
            ["FLEETWARM_RELAY", "{{ $.Release.Name }}-relay.{{ $.Release.Namespace }}.svc:7401"],
            {{- end }}
            ["FLEETWARM_OPTIONS", "--name " + variables.name + (variables.hasPortFree ? " --metrics 0.0.0.0:7402 " : " ") +
              ("FLEETWARM_OPTIONS" in variables.own ? "$(FLEETWARM_OPTIONS)" : "--auto-seed")],
            ["LD_PRELOAD", ("LD_PRELOAD" in variables.own ? "$(LD_PRELOAD):" : "") + "/opt/fleetwarm-agent/lib/libfleetwarm.so"]
          ].filter(e, e[0] != "FLEETWARM_RELAY" || !("FLEETWARM_CACHE" in variables.own)).map(e,
            e[0] in ["LD_PRELOAD", "FLEETWARM_OPTIONS"] || !(e[0] in variables.own),
            JSONPatch{op: "add", path: variables.at + "/env/-", value: Object.spec.containers.env{name: e[0], value: e[1]}}) +
          [["fleetwarm-agent", "/opt/fleetwarm-agent"], ["fleetwarm-key", "/etc/fleetwarm-agent"]].map(m,
            JSONPatch{op: "add", path: variables.at + "/volumeMounts/-", value: Object.spec.containers.volumeMounts{
              name: m[0], mountPath: m[1], readOnly: true}})
    - patchType: JSONPatch
      jsonPatch:
        # An optional source of the options may be missing, and "$(FLEETWARM_OPTIONS)" would then stay as it is.
        expression: >
          !variables.container.?env.orValue([]).exists(e, e.name == "FLEETWARM_OPTIONS" && has(e.valueFrom)) ? [] :
            [JSONPatch{op: "add", path: variables.at + "/env/0",
              value: Object.spec.containers.env{name: "FLEETWARM_OPTIONS", value: "--auto-seed"}}]
    - patchType: JSONPatch
      jsonPatch:
        expression: >
          !variables.hasPortFree ? [] :
            (has(variables.container.ports) ? [] : [JSONPatch{op: "add", path: variables.at + "/ports", value: []}]) +
            [JSONPatch{op: "add", path: variables.at + "/ports/-",
              value: Object.spec.containers.ports{name: "fleetwarm", containerPort: 7402}}]
---
apiVersion: {{ $version }}
kind: MutatingAdmissionPolicyBinding
metadata: {name: {{ $name }}}
spec:
  policyName: {{ $name }}
{{- end }}
