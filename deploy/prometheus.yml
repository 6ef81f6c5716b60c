# Scrapes each of a venue's proxies by its own name. Make the token once a year, where the venue's secret is:
#   micmesh token metrics '*' --who Prometheus > /etc/prometheus/micmesh.token
rule_files: [alerts.yml]
scrape_configs:
  - job_name: micmesh
    scrape_interval: 15s
    scheme: https # or http, for a proxy with no --tls-cert
    authorization: { credentials_file: /etc/prometheus/micmesh.token }
    static_configs:
      - targets: ["oak.venue.example:8700", "elm.venue.example:8700"]
