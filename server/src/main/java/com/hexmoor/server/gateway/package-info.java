/** The gateway: authentication, validation, admission, outcome tracking and the coordination of reads. */
package com.hexmoor.server.gateway;
