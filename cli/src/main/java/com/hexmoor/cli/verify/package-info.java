/**
 * Replays the published order one operation at a time, and compares the cluster with the result.
 *
 * <p>It shares no code with the engine, so one defect cannot produce the same wrong answer in both. One thread
 * executes, while others fetch and decode pages.
 */
package com.hexmoor.cli.verify;
