http-listen: ""
https-listen: :8443
# Routers send viewers to this URL, so it must name this edge alone.
tls-url: https://a1.example.com:8443
tls-certificate: /etc/vaselka/public/fullchain.pem
tls-key: /etc/vaselka/public/privkey.pem

metrics-listen: HOST:8449
