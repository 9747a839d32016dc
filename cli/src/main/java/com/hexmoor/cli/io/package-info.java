/**
 * Reads the command line's text files, and writes its output and progress.
 *
 * <p>Input that cannot be decoded is marked, so that its line is refused. One thread uses each reader.
 */
package com.hexmoor.cli.io;
