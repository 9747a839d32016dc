/** Between a runtime and its node: the handshakes of links, and the spreading and storage of the cluster's layout. */
package com.hexmoor.server.rpc.handshake;
