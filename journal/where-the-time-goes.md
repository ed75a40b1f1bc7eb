# Where the time goes at full size

## Question

How does `scenarios/peak/3m.yaml` run on 250 machines with 8 cores and five control machines, and which of its delays come from a lack of CPU time and which from
waiting for other machines? One machine cannot show the spread between hosts, etcd under 1,500 clients, or 670 takeovers at once. Seven machines at the same density rehearse the scripts first.
