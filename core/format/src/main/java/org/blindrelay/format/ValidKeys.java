package org.blindrelay.format;

/**
 * Keys that have passed their full validation, which costs a third of a signature check and so is
 * worth remembering for longer than a process lives. It may forget a key, but must never contain
 * one that was not added. A {@link Verifier} calls it from each of its callers' threads.
 */
public interface ValidKeys {
  /** Remembers nothing. */
  ValidKeys NONE =
      new ValidKeys() {
        @Override
        public boolean contains(PublicKey key) {
          return false;
        }

        @Override
        public void add(PublicKey key) {}
      };

  boolean contains(PublicKey key);

  void add(PublicKey key);
}
