package org.blindrelay.client.query;

import java.util.ArrayList;
import java.util.List;
import org.blindrelay.merge.Footprint;
import org.blindrelay.merge.TooLargeException;

/** Gathers documents' names, and throws rather than let them fill the heap. */
public final class NameList {
  private static final int BYTES_BESIDE_TEXT = 64;

  private final List<String> names = new ArrayList<>();
  private long bytes;

  public void add(String name) {
    bytes += BYTES_BESIDE_TEXT + (long) Character.BYTES * name.length();
    if (bytes > Footprint.LIMIT) {
      throw new TooLargeException("the list of documents", "read a query or the feed by pages");
    }
    names.add(name);
  }

  public List<String> names() {
    return names;
  }
}
