# A protected server. Its image holds `cordon`, and the program that was enrolled.
apiVersion: v1
kind: Pod
metadata: { name: depot }
spec:
  # Only the agent's group can reach its socket.
  securityContext: { runAsUser: 1000, supplementalGroups: [7400] }
  containers:
    - name: depot
      image: SERVER_IMAGE
      command: [cordon, run, depot, --api, /var/lib/cordon-servers/api.sock, --, /srv/depot, "8080"]
      volumeMounts: [{ name: cordon, mountPath: /var/lib/cordon-servers, readOnly: true }]
  volumes: [{ name: cordon, hostPath: { path: /var/lib/cordon-servers, type: DirectoryOrCreate } }]
