# Twelve nodes. docs/operations/containers.md says how to install them.
apiVersion: v1
kind: Service
metadata:
  name: blindrelay
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app: blindrelay}
  ports:
    - {name: sync, port: 7400}
    - {name: monitor, port: 9400}
---
# Any two nodes may share a partition, which needs two of its three replicas.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: blindrelay
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: blindrelay}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: blindrelay
spec:
  serviceName: blindrelay
  replicas: 12
  # A node is not ready until it has met its peers, so they must start together.
  podManagementPolicy: Parallel
  minReadySeconds: 10
  selector:
    matchLabels: {app: blindrelay}
  template:
    metadata:
      labels: {app: blindrelay}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      terminationGracePeriodSeconds: 30
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: blindrelay}
      securityContext:
        runAsNonRoot: true
        fsGroup: 7400
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: node
          image: IMAGE
          ports:
            - {name: sync, containerPort: 7400}
            - {name: monitor, containerPort: 9400}
          # The heap takes at most half of the limit.
          resources:
            requests: {cpu: "4", memory: 8Gi}
            limits: {memory: 8Gi}
          readinessProbe:
            httpGet: {path: /readyz, port: monitor}
            periodSeconds: 2
            timeoutSeconds: 5
          # Not /healthz: a node reopens a failed store by itself, and a restart would only hinder it.
          livenessProbe:
            httpGet: {path: /metrics, port: monitor}
            timeoutSeconds: 10
            failureThreshold: 12
          startupProbe:
            httpGet: {path: /metrics, port: monitor}
            periodSeconds: 2
            timeoutSeconds: 10
            failureThreshold: 900
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/blindrelay}
            - {name: backups, mountPath: /var/backups/blindrelay}
            - {name: seeds, mountPath: /run/seeds, readOnly: true}
            - {name: tmp, mountPath: /tmp}
            - {name: shm, mountPath: /dev/shm}
      volumes:
        - name: seeds
          secret: {secretName: blindrelay-seeds, optional: true}
        - name: tmp
          emptyDir: {}
        # It outlives the container, so a restarted process resumes at once.
        - name: shm
          emptyDir: {medium: Memory}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOncePod]
        resources:
          requests: {storage: 500Gi}
    - metadata: {name: backups}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 1Ti}
