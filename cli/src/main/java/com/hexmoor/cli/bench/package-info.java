/**
 * Generates load, and measures and verifies a run.
 *
 * <p>Latency counts from the intended send time. Each load thread has its own traffic, and the measurements of
 * threads and instances merge exactly.
 */
package com.hexmoor.cli.bench;
