package org.blindrelay.merge.snapshot;

import static java.util.Objects.requireNonNull;

import java.util.function.Supplier;
import org.blindrelay.merge.Footprint;
import org.jspecify.annotations.Nullable;

/** A part of the state that may still lie unread in a snapshot. */
public final class Lazy<T> {
  private final int encodedBytes;
  private @Nullable Supplier<T> reader;
  private @Nullable T value;

  private Lazy(@Nullable Supplier<T> reader, @Nullable T value, int encodedBytes) {
    this.encodedBytes = encodedBytes;
    this.reader = reader;
    this.value = value;
  }

  public static <T> Lazy<T> of(T value) {
    return new Lazy<>(null, value, 0);
  }

  public static <T> Lazy<T> from(Supplier<T> reader, int encodedBytes) {
    return new Lazy<>(reader, null, encodedBytes);
  }

  /** About what reading it will take of the heap, or 0 once it is read. */
  public long unreadFootprint() {
    return isRead() ? 0 : (long) Footprint.UNREAD_BYTE * encodedBytes;
  }

  public boolean isRead() {
    return reader == null;
  }

  public T get() {
    if (reader != null) {
      value = reader.get();
      reader = null;
    }
    return requireNonNull(value);
  }
}
