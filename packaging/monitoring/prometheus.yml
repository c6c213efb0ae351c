# Set `http` in each node's file to an address that Prometheus can reach.
rule_files: [alerts.yml]

scrape_configs:
  # Every node.
  - job_name: baton
    static_configs:
      - targets: ["render01:7449", "render02:7449", "render03:7449", "render04:7449", "render05:7449"]

  # Any three storage nodes. They all give the council's view, and two may be down.
  - job_name: baton-cluster
    metrics_path: /metrics/cluster
    static_configs:
      - targets: ["render01:7449", "render02:7449", "render03:7449"]
