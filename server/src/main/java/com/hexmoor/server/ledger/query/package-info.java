/** Lookups, statements, account scans, totals and the published order: routing on a gateway, answers on a replica. */
package com.hexmoor.server.ledger.query;
