# docs/installation.md has the steps, and the Secret that these manifests need.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
resources:
  - storage.yaml
  - server.yaml
images:
  - name: readset
    newName: registry.example.com/readset
    newTag: v0.1.0
# Each variable is a flag. A change restarts the pods that read it.
configMapGenerator:
  - name: readset-common
    literals:
      - READSET_JOIN=readset-storage-0.readset-storage:7400,readset-storage-1.readset-storage:7400,readset-storage-2.readset-storage:7400
      - READSET_CERTS_DIR=/etc/readset
      - READSET_ADMIN_TOKEN_FILE=/etc/readset/admin-token
      - READSET_LOG_FORMAT=json
  - name: readset-server
    literals:
      - READSET_JWT_ISSUER=https://login.example.com/
      - READSET_JWT_AUDIENCE=dispatch
      - READSET_ALLOWED_ORIGINS=https://app.example.com
