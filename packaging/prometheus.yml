# A Prometheus configuration for a fleet. The alert rules and the Grafana dashboard need the job to be
# named `cordon`. Each agent serves its metrics at the address that `metrics` names in its agent.toml.
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: cordon
    # A list such as [{"targets": ["web-1:9740", "web-2:9740"]}]. docs/monitoring.md shows how to make it.
    file_sd_configs: [{ files: [cordon-hosts.json] }]
