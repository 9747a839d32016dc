/**
 * The values of the public API.
 *
 * <p>They carry no connection or buffer, so threads may share them.
 */
package com.hexmoor.protocol.model;
