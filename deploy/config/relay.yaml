metrics-listen: HOST:8439
