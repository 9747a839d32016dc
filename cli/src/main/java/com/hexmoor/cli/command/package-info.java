/**
 * The commands that a member runs through a client, and the options that all commands share.
 *
 * <p>Results go to standard output and diagnostics to standard error. Callbacks run on the client's I/O thread, and
 * must not block it.
 */
package com.hexmoor.cli.command;
