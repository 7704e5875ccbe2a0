package org.blindrelay.client;

/** What moved between two devices. None of it is saved until one of them reaches the cluster. */
public record PeerSyncResult(
    long changesSent, long changesReceived, long bytesSent, long bytesReceived) {}
