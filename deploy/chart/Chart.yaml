apiVersion: v2
name: stratum
description: A store for logs and traces that lives in an object-storage bucket
version: 0.4.0
appVersion: 0.4.0
kubeVersion: ">=1.27.0-0"
