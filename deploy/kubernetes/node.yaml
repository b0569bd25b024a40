# One Haltsafe node. Replace NODE by its name, CLUSTER by that of its signer cluster, and IMAGE.
# docs/operating/automation.md has the steps.
apiVersion: v1
kind: Service
metadata:
  name: node-NODE
spec:
  # A node becomes ready only through its peers, and no node is ready in a halt.
  publishNotReadyAddresses: true
  selector: {app: haltsafe-node, node: NODE}
  ports:
    - {name: p2p, port: 26656}
    - {name: rpc, port: 26657}
---
# Clients use this address, which leads only to ready nodes.
apiVersion: v1
kind: Service
metadata:
  name: haltsafe-rpc
spec:
  selector: {app: haltsafe-node}
  ports:
    - {name: rpc, port: 26657}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: node-NODE
spec:
  serviceName: node-NODE
  replicas: 1
  # A new image takes effect when you delete the pod, which you do after `haltsafe signer check-stop`.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app: haltsafe-node, node: NODE}
  template:
    metadata:
      labels: {app: haltsafe-node, node: NODE}
    spec:
      automountServiceAccountToken: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 10000
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      affinity:
        podAntiAffinity:
          preferredDuringSchedulingIgnoredDuringExecution:
            - weight: 100
              podAffinityTerm:
                topologyKey: topology.kubernetes.io/zone
                labelSelector:
                  matchLabels: {app: haltsafe-node}
      containers:
        - name: node
          image: IMAGE
          # Nodes outside this Kubernetes cluster need a public address in --advertise.
          args:
            - node
            - start
            - --home=/node
            - --p2p=0.0.0.0:26656
            - --advertise=node-NODE:26656
            - --rpc=0.0.0.0:26657
            - --log-format=json
          readinessProbe:
            httpGet: {path: /readyz, port: 26657}
            periodSeconds: 5
          resources:
            requests: {cpu: "1", memory: 2Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: config, mountPath: /node/config, readOnly: true}
            - {name: data, mountPath: /node/data}
      volumes:
        - name: config
          secret:
            secretName: node-NODE
            defaultMode: 0440
            items:
              - {key: node.toml, path: node.toml}
              - {key: node_key.pem, path: node_key.pem}
              - {key: genesis.json, path: genesis.json}
              - {key: CLUSTER.toml, path: signers/CLUSTER.toml}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 200Gi}
