/**
 * The entry point of the hexmoor command.
 *
 * <p>Any exception ends as one line on standard error and a non-zero exit code. A command runs on the main thread
 * unless its package says otherwise.
 */
package com.hexmoor.cli;
