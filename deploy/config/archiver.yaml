# Give control nodes, routers and edges the same archive-url. The credentials are AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY in the environment.
archive-url: s3://recordings/vaselka?endpoint=https://s3.example.com
metrics-listen: HOST:8469
