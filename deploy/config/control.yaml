# A node's name is <machine>-<role>.
etcd-members:
  - a1-control=10.0.1.10:8413
  - b1-control=10.0.2.10:8413
  - c1-control=10.0.3.10:8413

# The admin API and the cluster page, with the cluster's own server.crt.
admin-token-file: /etc/vaselka/admin-token
http-listen: ""
https-listen: HOST:8410
tls-certificate: /etc/vaselka/control/server.crt
tls-key: /etc/vaselka/control/server.key
metrics-listen: HOST:8419

# webhook-url: https://shop.example.com/hooks/live
# webhook-secret-file: /etc/vaselka/webhook-secret
