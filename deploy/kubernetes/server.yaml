apiVersion: v1
kind: Service
metadata:
  name: readset
spec:
  selector: { app.kubernetes.io/name: readset, app.kubernetes.io/component: server }
  ports:
    - { name: https, port: 443, targetPort: https }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: readset-server
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app.kubernetes.io/name: readset, app.kubernetes.io/component: server }
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: readset-server
spec:
  replicas: 2
  strategy:
    # The servers of a new Go app are not ready until `readset deploy --go-version`, which makes all old servers unready.
    rollingUpdate: { maxSurge: 100%, maxUnavailable: 0 }
  selector:
    matchLabels: { app.kubernetes.io/name: readset, app.kubernetes.io/component: server }
  template:
    metadata:
      labels: { app.kubernetes.io/name: readset, app.kubernetes.io/component: server }
    spec:
      automountServiceAccountToken: false
      # The variables of a Service named readset would start with READSET_, and so set flags.
      enableServiceLinks: false
      # Above --drain-delay plus twice --drain-duration, for actions and then for clients.
      terminationGracePeriodSeconds: 60
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        seccompProfile: { type: RuntimeDefault }
      topologySpreadConstraints:
        - topologyKey: kubernetes.io/hostname
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: { app.kubernetes.io/name: readset, app.kubernetes.io/component: server }
      containers:
        - name: readset
          image: readset
          args:
            - server
            - --listen=0.0.0.0:7411
            - --tls-cert-file=/etc/readset/https.crt
            - --tls-key-file=/etc/readset/https.key
          envFrom:
            - configMapRef: { name: readset-common }
            - configMapRef: { name: readset-server }
          ports:
            - { name: https, containerPort: 7411 }
          # Two failures take less than --drain-delay.
          readinessProbe:
            httpGet: { path: /readyz, port: https, scheme: HTTPS }
            periodSeconds: 3
            timeoutSeconds: 3
            failureThreshold: 2
          resources:
            requests: { cpu: "2", memory: 8Gi }
            limits: { memory: 8Gi }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: credentials, mountPath: /etc/readset, readOnly: true }
      volumes:
        - name: credentials
          secret: { secretName: readset-credentials, defaultMode: 288 } # 0440
