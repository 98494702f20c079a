# One agent on each node. docs/containers.md gives the steps.
apiVersion: apps/v1
kind: DaemonSet
metadata: { name: cordon }
spec:
  selector: { matchLabels: { app: cordon } }
  # At most f members may be down at once.
  updateStrategy: { rollingUpdate: { maxUnavailable: 1 } }
  template:
    metadata: { labels: { app: cordon } }
    spec:
      # The log holds each host's address, and a pod's would change at every restart.
      hostNetwork: true
      priorityClassName: system-node-critical
      tolerations: [{ operator: Exists }]
      nodeSelector: { kubernetes.io/os: linux, kubernetes.io/arch: amd64 }
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext: { seccompProfile: { type: RuntimeDefault } }
      initContainers:
        # The kubelet makes both folders as root.
        - name: prepare
          image: IMAGE
          args: [prepare]
          securityContext:
            runAsUser: 0
            capabilities: { drop: [ALL], add: [CHOWN, FOWNER] }
          volumeMounts:
            - { name: home, mountPath: /var/lib/cordon }
            - { name: servers, mountPath: /var/lib/cordon-servers }
      containers:
        - name: agent
          image: IMAGE
          env:
            - { name: CORDON_NAME, valueFrom: { fieldRef: { fieldPath: spec.nodeName } } }
            - { name: CORDON_IP, valueFrom: { fieldRef: { fieldPath: status.hostIP } } }
            - { name: CORDON_METRICS, value: "0.0.0.0:9740" }
          ports:
            - { name: peers, containerPort: 7400, protocol: UDP }
            - { name: metrics, containerPort: 9740 }
          # This paces a rolling update. It is no liveness probe, since a restart does not help a host that is cut off.
          readinessProbe: { exec: { command: [cordon-container, ready] }, periodSeconds: 5, timeoutSeconds: 5 }
          # A limit on the processor would make a member late.
          resources: { requests: { cpu: 100m, memory: 256Mi } }
          securityContext:
            runAsNonRoot: true
            readOnlyRootFilesystem: true
            allowPrivilegeEscalation: false
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: home, mountPath: /var/lib/cordon }
            - { name: servers, mountPath: /var/lib/cordon-servers }
            - { name: join, mountPath: /etc/cordon-join, readOnly: true }
      volumes:
        - { name: home, hostPath: { path: /var/lib/cordon, type: DirectoryOrCreate } }
        - { name: servers, hostPath: { path: /var/lib/cordon-servers, type: DirectoryOrCreate } }
        - { name: join, secret: { secretName: cordon-join, optional: true } }
