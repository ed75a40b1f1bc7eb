# Hosts connect to ingest nodes, which require TLS.
ingest-listen: "off"
metrics-listen: HOST:8429
