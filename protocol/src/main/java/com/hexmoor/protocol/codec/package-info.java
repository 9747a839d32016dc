/**
 * The binary form of operations, with one definition for each kind.
 *
 * <p>A released kind keeps its encoding, and only these classes and the verifier read a kind. Readers, writers and
 * operations are reusable buffers for one thread at a time.
 */
package com.hexmoor.protocol.codec;
