# The public address of the pod called POD. Peers must reach a node before it can become ready.
apiVersion: v1
kind: Service
metadata:
  name: POD
spec:
  type: LoadBalancer
  publishNotReadyAddresses: true
  externalTrafficPolicy: Local
  selector:
    statefulset.kubernetes.io/pod-name: POD
  ports:
    - {name: sync, port: 7400}
