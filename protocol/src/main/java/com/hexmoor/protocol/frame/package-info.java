/**
 * The frames between a client and a gateway.
 *
 * <p>The protocol only grows: a released frame or code keeps its bytes. The package has no transport and no thread.
 */
package com.hexmoor.protocol.frame;
