/**
 * Between a runtime and its node: the handshakes of links, and the spreading and storage of the cluster's layout.
 *
 * <p>A node gets no message from a peer with a newer layout until it has that layout. Everything runs on the node
 * thread, except the storing of a layout.
 */
package com.hexmoor.server.rpc.handshake;
