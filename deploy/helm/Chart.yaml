apiVersion: v2
name: vaselka
description: A Vaselka Live cluster in several zones
version: 1.0.0
kubeVersion: ">=1.27.0-0"
