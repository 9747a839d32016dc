/**
 * Imports and exports accounts as CSV.
 *
 * <p>A row is opened as written or refused with its cause, and no amount is guessed. The main thread reads the file,
 * and the client's I/O thread delivers the results.
 */
package com.hexmoor.cli.accounts;
