package com.hexmoor.server.backup;

/**
 * The last position that a check accepts, and why it does not accept the next one.
 *
 * @param isDamage whether the archive is damaged or contradicts itself there, so that ending there needs consent
 */
record PrefixEnd(long position, String cause, boolean isDamage) {}
