package org.blindrelay.client;

import java.nio.file.Path;
import java.time.Duration;
import org.blindrelay.client.files.Delivery;
import org.blindrelay.client.files.FrameWriter;
import org.blindrelay.format.ClusterMap;
import org.blindrelay.transport.ClusterMapJson;
import org.blindrelay.transport.TlsDialer;
import org.jspecify.annotations.Nullable;

/** Takes a device's {@linkplain SyncFiles file} to the cluster. It needs no device and no key. */
public final class Courier {
  private Courier() {}

  /**
   * Uploads a file, and writes a new one with the receipts for all that was acked, even if the
   * result names problems. Delivering a file again does no harm.
   *
   * @param clusterJson the host's public cluster.json, which may be out of date
   * @param timeout how long to keep trying; if null, until a minute passes without progress
   */
  public static FileResult deliver(
      Path file, String clusterJson, Path receipts, @Nullable Duration timeout) {
    ClusterMap map = ClusterMapJson.parse(clusterJson);
    try (FrameWriter out = new FrameWriter(receipts)) {
      FileResult result = new Delivery(TlsDialer.throughProxy(), map, out, timeout).run(file);
      out.finish();
      return result;
    }
  }
}
