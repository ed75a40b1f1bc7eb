ingest-listen: :1935
ingest-address: a1.example.com:1935
# Stream keys are secrets, so encoders use rtmps:// or https://.
require-ingest-tls: true
tls-certificate: /etc/vaselka/public/fullchain.pem
tls-key: /etc/vaselka/public/privkey.pem

metrics-listen: HOST:8429
