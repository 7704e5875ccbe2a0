package org.blindrelay.merge;

import static java.util.Objects.requireNonNull;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A part of the state that may still lie unread in a snapshot. */
final class Lazy<T> {
  private @Nullable Supplier<T> reader;
  private @Nullable T value;

  private Lazy(@Nullable Supplier<T> reader, @Nullable T value) {
    this.reader = reader;
    this.value = value;
  }

  static <T> Lazy<T> of(T value) {
    return new Lazy<>(null, value);
  }

  static <T> Lazy<T> from(Supplier<T> reader) {
    return new Lazy<>(reader, null);
  }

  boolean isRead() {
    return reader == null;
  }

  T get() {
    if (reader != null) {
      value = reader.get();
      reader = null;
    }
    return requireNonNull(value);
  }
}
