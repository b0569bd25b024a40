# One signer replica. Replace REPLICA by its name, and IMAGE. docs/operating/automation.md has the steps.
# Each replica has a StatefulSet of its own, because a pod must mount only its own secret.
apiVersion: v1
kind: Service
metadata:
  name: signer-REPLICA
spec:
  # A replica becomes ready only through its peers and nodes, so they must reach it before that.
  publishNotReadyAddresses: true
  selector: {app: haltsafe-signer, replica: REPLICA}
  ports:
    - {name: signer, port: 26680}
    - {name: metrics, port: 26690}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: signer-REPLICA
spec:
  serviceName: signer-REPLICA
  replicas: 1
  # A new image takes effect when you delete the pod, which you do after `haltsafe signer check-stop`.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app: haltsafe-signer, replica: REPLICA}
  template:
    metadata:
      labels: {app: haltsafe-signer, replica: REPLICA}
    spec:
      automountServiceAccountToken: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 10000
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: topology.kubernetes.io/zone
              labelSelector:
                matchLabels: {app: haltsafe-signer}
      containers:
        - name: signer
          image: IMAGE
          args:
            - signer
            - start
            - --home=/home
            - --restore=/secrets/backup
            - --listen=0.0.0.0:26680
            - --metrics-listen=0.0.0.0:26690
            - --log-format=json
          env:
            - {name: HALTSAFE_PASSPHRASE_FILE, value: /secrets/passphrase}
            - {name: XDG_STATE_HOME, value: /state}
            # A pod cannot read the platform's UUID. With this, a copy of the volume on another machine counts as moved.
            - name: HALTSAFE_PLATFORM_UUID
              valueFrom:
                fieldRef: {fieldPath: spec.nodeName}
          readinessProbe:
            httpGet: {path: /readyz, port: 26690}
            periodSeconds: 5
            timeoutSeconds: 4
          resources:
            requests: {cpu: "1", memory: 512Mi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: secrets, mountPath: /secrets, readOnly: true}
            - {name: home, mountPath: /home}
            - {name: state, mountPath: /state}
      volumes:
        - name: secrets
          secret: {secretName: signer-REPLICA, defaultMode: 0440}
  volumeClaimTemplates:
    - metadata: {name: home}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 8Gi}
    # The marker on this volume reveals a rollback of the other, so never restore both.
    - metadata: {name: state}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 1Gi}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: haltsafe-signer
spec:
  minAvailable: 2
  selector:
    matchLabels: {app: haltsafe-signer}
