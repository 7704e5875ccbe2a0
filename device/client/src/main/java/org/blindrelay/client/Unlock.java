package org.blindrelay.client;

import org.blindrelay.secrets.KeyLock;

/** What opens a device's keys. Nothing in a device's store can be read without it. */
public final class Unlock {
  final KeyLock lock;

  private Unlock(KeyLock lock) {
    this.lock = lock;
  }

  /**
   * A passphrase, stretched with Argon2id each time the device is opened. One that is easy to guess
   * is refused as a new lock, but still opens a device that has it.
   */
  public static Unlock passphrase(char[] passphrase) {
    return new Unlock(KeyLock.ofPassphrase(passphrase));
  }

  /** 32 random bytes, such as a tablet's keystore guards. Opening costs no stretching. */
  public static Unlock key(byte[] key) {
    return new Unlock(KeyLock.ofKey(key));
  }
}
