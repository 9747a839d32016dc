# Four alerts never fired with the documented configuration

**Found by** a model testing the integrations.

**Symptom.** With the scrape configuration of the manual, two critical alerts and two warnings stayed silent.

**Cause.** They compute a rate over one minute, and Prometheus by default takes one sample a minute. Eight panels of the dashboard had the same range.

**Fix.** The documented job sets `scrape_interval: 15s`, and the panels use `$__rate_interval`. An existing job needs that line. Longer ranges were rejected: a range above the `for` time makes a single refusal fire a critical alert.

**Test.** `AlertRulesTest.everyRangeHasFourSamplesWithTheDocumentedConfiguration` fails without the fix. The panels were not run in Grafana.
