metrics-listen: HOST:8429
