package org.blindrelay.sync;

/** How much one sync sent and received. */
public record Moved(long changesSent, long changesReceived, long bytesSent, long bytesReceived) {}
