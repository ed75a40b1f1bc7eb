# docs/guide/containers.md shows the installation.

# The two targets of the Dockerfile, in your registry.
images:
  base: ""
  ffmpeg: ""
  pullSecrets: []

# Each name is a value of the nodes' label topology.kubernetes.io/zone, such as [{name: a}, {name: b}, {name: c}].
# Add `region` to each if the zones are far apart. A region needs two origins: two zones, or roles.origin.replicasPerZone of 2.
zones: []

# The routers' load balancer, such as live.example.com.
routerHost: ""
# The public name of the machine that runs an edge or an ingest node. $(VASELKA_MACHINE) is its name in Kubernetes.
machineHost: ""
# A Secret of type kubernetes.io/tls, for routerHost and every machineHost.
publicTLSSecret: ""

archive:
  # Such as s3://BUCKET/PREFIX. Without it, there are no archivers.
  url: ""
  # A Secret with AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY.
  credentialsSecret: ""

routerService:
  type: LoadBalancer
  annotations: {}

# The Secrets RELEASE-ROLE and RELEASE-ROLE-ZONE are mounted at /etc/vaselka/secrets. A role also takes these keys:
#   settings             its flags, such as {playback-key-file: /etc/vaselka/secrets/playback.keys}
#   zones                the names of the zones that run it; by default all
#   nodeSelector, tolerations, storageClass
# No role has a CPU limit, because a throttled node answers late.
roles:
  control:
    replicasPerZone: 1
    drainSeconds: 20
    storage: 10Gi
    resources: {requests: {cpu: 1, memory: 2Gi}, limits: {memory: 2Gi}}
  origin:
    replicasPerZone: 1
    drainSeconds: 20
    storage: 20Gi
    resources: {requests: {cpu: 2, memory: 4Gi}, limits: {memory: 4Gi}}
  archiver:
    replicasPerZone: 1
    drainSeconds: 20
    storage: 50Gi
    resources: {requests: {cpu: 500m, memory: 2Gi}, limits: {memory: 2Gi}}
  relay:
    replicasPerZone: 1
    drainSeconds: 20
    resources: {requests: {cpu: 1, memory: 4Gi}, limits: {memory: 4Gi}}
  router:
    replicasPerZone: 1
    drainSeconds: 20
    resources: {requests: {cpu: 1, memory: 1Gi}, limits: {memory: 1Gi}}
    # The load balancer needs these times to notice a pod's deletion, and a drain. The first needs Kubernetes 1.30.
    preStopSeconds: 10
    settings: {drain-delay: 10s, workers: 1}
  edge:
    replicasPerZone: 1
    drainSeconds: 20
    resources: {requests: {cpu: 4, memory: 8Gi}, limits: {memory: 8Gi}}
    # Keep this and the next role's setting equal to the requested cores. Their default is all cores of the machine.
    settings: {workers: 4}
  ingest:
    replicasPerZone: 1
    # A draining ingest node waits for its shows to end.
    drainSeconds: 14400
    resources: {requests: {cpu: 4, memory: 8Gi}, limits: {memory: 8Gi}}
    settings: {transcode-cores: 4}
