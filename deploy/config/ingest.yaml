ingest-listen: :1935
ingest-address: a1.example.com:1935
# The host page sends its media to UDP port 1936. Set this if the name above resolves to a private address on this machine.
# whip-address: 203.0.113.10:1936
# Stream keys are secrets, so encoders use rtmps:// or https://. SRT sends them in cleartext, so it is off
# until allow-cleartext-ingest and srt-passphrase-file are set.
require-ingest-tls: true
tls-certificate: /etc/vaselka/public/fullchain.pem
tls-key: /etc/vaselka/public/privkey.pem

# A ladder takes 1 core from 720p and 2 from 1080p. Remove this on a machine that runs no other role.
transcode-cores: 4

metrics-listen: HOST:8459
