/**
 * The sequencer's node, and its services for gateways, relays and replicas.
 *
 * <p>Only committed batches leave a sequencer. Services run on the node thread, and read the log on background
 * threads.
 */
package com.hexmoor.server.sequencer;
