images:
  base: REGISTRY/vaselka:1
  ffmpeg: REGISTRY/vaselka-ffmpeg:1
zones: [{name: a}, {name: b}, {name: c}]
routerHost: live.example.com
machineHost: $(VASELKA_MACHINE).example.com
publicTLSSecret: live-public-tls
archive:
  url: s3://recordings/vaselka
  credentialsSecret: live-archive
