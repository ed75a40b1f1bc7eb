# `vaselka ingest --help` lists all keys. Variables in the environment file take precedence.

# Hosts connect from outside the private network. Set VASELKA_INGEST_ADDRESS to this machine's public host:port.
ingest-listen: 0.0.0.0:1935
