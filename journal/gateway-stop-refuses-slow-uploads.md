# Behind HAProxy, a gateway that stops refuses slow uploads

**Found by** a model testing the clients and proxies.

**Symptom.** Uploads that took 12 s had every transfer refused with "the gateway is shutting down" after a SIGTERM. nginx buffers bodies, and failed none.

**Cause.** `HttpLifecycle.leaveLoadBalancers` waits for a fixed time, and not for the requests whose bodies are being read.

**Open.** No fix was tried. A longer wait must also fit the stop timeout of the systemd unit.

**Test.** `RunningProcessTest.stoppingGatewayAcceptsWorkUntilAnEarlierUploadEnds` is an expected failure. It uses the production runtime around a scripted node, and no proxy.
