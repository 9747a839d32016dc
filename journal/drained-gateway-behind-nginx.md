# A drained gateway fails its share of the requests behind nginx

**Found by** a model testing the integrations.

**Symptom.** After the drain of one of three gateways, a third of the requests got 503.

**Cause.** The idle gateway still serves its API routes, and has no node logic behind them. Only `/readyz` shows that. nginx has no health check, and must not resend a POST that was sent.

**Open.** No fix was tried.

**Test.** `NginxTest.drainedGatewayFailsNoRequest` is an expected failure. Two of its six requests fail. In its control that gateway is not running.
