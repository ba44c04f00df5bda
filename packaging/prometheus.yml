# For a Prometheus server on the depot, which also evaluates the alerts. Paths are relative to this file.
rule_files: [alerts.yml]
scrape_configs:
  - job_name: larch
    authorization:
      credentials_file: larch-token # from `larch token --read-only`
    static_configs:
      - targets: ["127.0.0.1:7480"]
