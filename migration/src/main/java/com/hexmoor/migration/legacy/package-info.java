/**
 * Readers of format versions 1 to 3. They never write, so they can run beside a node of an earlier release. They block, throw
 * CorruptDataException for damage, and are not thread-safe.
 */
package com.hexmoor.migration.legacy;
