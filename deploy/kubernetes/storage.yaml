apiVersion: v1
kind: Service
metadata:
  name: readset-storage
spec:
  clusterIP: None
  # Nodes must find each other before any is ready.
  publishNotReadyAddresses: true
  selector: { app.kubernetes.io/name: readset, app.kubernetes.io/component: storage }
  ports:
    - { name: nodes, port: 7400 }
    - { name: metrics, port: 7401 }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: readset-storage
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app.kubernetes.io/name: readset, app.kubernetes.io/component: storage }
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: readset-storage
  labels: { app.kubernetes.io/name: readset, app.kubernetes.io/component: storage }
spec:
  serviceName: readset-storage
  # Before you lower this, run `readset node decommission` for the last pod.
  replicas: 3
  podManagementPolicy: Parallel
  # No probe tells whether a restarted node has caught up, so an operator deletes one pod at a time.
  updateStrategy: { type: OnDelete }
  selector:
    matchLabels: { app.kubernetes.io/name: readset, app.kubernetes.io/component: storage }
  template:
    metadata:
      labels: { app.kubernetes.io/name: readset, app.kubernetes.io/component: storage }
    spec:
      automountServiceAccountToken: false
      # The variables of a Service named readset would start with READSET_, and so set flags.
      enableServiceLinks: false
      terminationGracePeriodSeconds: 30
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: { type: RuntimeDefault }
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: { app.kubernetes.io/name: readset, app.kubernetes.io/component: storage }
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: { app.kubernetes.io/name: readset, app.kubernetes.io/component: storage }
      containers:
        - name: readset
          image: readset
          args:
            - storage
            - --data-dir=/var/lib/readset/storage
            - --listen=0.0.0.0:7400
            - --advertise=$(POD_NAME).readset-storage:7400
            - --http-listen=0.0.0.0:7401
            - --cache-size=2GiB
          env:
            - name: POD_NAME
              valueFrom: { fieldRef: { fieldPath: metadata.name } }
            # It is empty unless the cluster copies this label from each machine to its pods.
            - name: READSET_ZONE
              valueFrom: { fieldRef: { fieldPath: "metadata.labels['topology.kubernetes.io/zone']" } }
          envFrom:
            - configMapRef: { name: readset-common }
          ports:
            - { name: nodes, containerPort: 7400 }
            - { name: metrics, containerPort: 7401 }
          readinessProbe:
            httpGet: { path: /healthz, port: metrics, scheme: HTTPS }
          resources:
            requests: { cpu: "2", memory: 8Gi }
            limits: { memory: 8Gi }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: data, mountPath: /var/lib/readset }
            - { name: credentials, mountPath: /etc/readset, readOnly: true }
      volumes:
        - name: credentials
          secret: { secretName: readset-credentials, defaultMode: 288 } # 0440
  volumeClaimTemplates:
    - metadata: { name: data }
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: { storage: 100Gi }
