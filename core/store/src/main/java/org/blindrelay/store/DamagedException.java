package org.blindrelay.store;

/** One stored value fails its checksum. The rest of the store may be sound. */
public final class DamagedException extends StoreException {
  private static final long serialVersionUID = 1;

  public DamagedException(String message, Throwable cause) {
    super(message, cause);
  }
}
