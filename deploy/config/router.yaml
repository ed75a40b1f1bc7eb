http-listen: ""
https-listen: :443
# The name that all routers share.
tls-url: https://live.example.com
tls-certificate: /etc/vaselka/public/fullchain.pem
tls-key: /etc/vaselka/public/privkey.pem

# Behind a load balancer, set this above the time that its health check takes to fail.
# drain-delay: 10s

metrics-listen: HOST:8409
