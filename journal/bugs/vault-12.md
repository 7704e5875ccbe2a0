# vault-12: a pod dropped its seed's settings

**Found** by the outside tester of the operator's tools. A new pod had no cold tier, and was sent every cold photo's bytes.

**Cause.** `deploy/start-node` overwrote `node.json`.

**Fix.** It sets only `listen` and `monitor`, in bash, since the image has no tool for JSON. `GuidesTest.containers` now gives one seed a setting. Pods that exist keep their files, and need their settings put back.
