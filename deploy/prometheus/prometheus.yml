# The alert rules rely on the job names.
global:
  scrape_interval: 10s
  evaluation_interval: 10s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: readset-storage
    scheme: https
    tls_config:
      ca_file: /etc/readset/certs/ca.crt
    static_configs:
      - targets: [storage-1.example.com:7401, storage-2.example.com:7401, storage-3.example.com:7401]
  - job_name: readset-server
    scheme: https
    tls_config:
      ca_file: /etc/readset/certs/ca.crt
    static_configs:
      - targets: [server-1.example.com:7411, server-2.example.com:7411]
  - job_name: readset-backup
    scheme: https
    tls_config:
      ca_file: /etc/readset/certs/ca.crt
    static_configs:
      - targets: [backup.example.com:7402]
