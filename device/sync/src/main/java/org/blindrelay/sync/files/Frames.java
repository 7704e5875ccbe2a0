package org.blindrelay.sync.files;

import org.blindrelay.wire.Frame;
import org.jspecify.annotations.Nullable;

/** One pass over the frames of a sync file. */
public interface Frames extends AutoCloseable {
  /** Returns null at the end. */
  @Nullable Frame next();

  @Override
  void close();
}
