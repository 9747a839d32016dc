/**
 * The JSON form of the model, shared by HTTP and the command line.
 *
 * <p>Invalid input is refused with its cause. One thread uses each parser or generator.
 */
package com.hexmoor.protocol.json;
