package org.blindrelay.fleet.workload;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import org.bouncycastle.jcajce.provider.digest.SHA256;

/**
 * One SplitMix64 stream. Its state only counts, so it can be saved, resumed and skipped forward in
 * constant time.
 */
public final class Draws {
  private static final long GAMMA = 0x9e3779b97f4a7c15L;
  private static final byte[] BASE64 =
      "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/".getBytes(ISO_8859_1);

  private long state;

  /** Resumes a stream from its {@link #state}. */
  public Draws(long state) {
    this.state = state;
  }

  /** The stream of one device or ship for one purpose. */
  public static Draws of(long seed, String purpose, int number) {
    byte[] name = (seed + "/" + purpose + "/" + number).getBytes(UTF_8);
    return new Draws(ByteBuffer.wrap(new SHA256.Digest().digest(name)).getLong());
  }

  public long state() {
    return state;
  }

  /** Goes back to an earlier {@link #state}. */
  public void rewind(long earlier) {
    state = earlier;
  }

  /** A number from 0 up to but not including 1. */
  public double uniform() {
    return (next() >>> 11) * 0x1p-53;
  }

  /** A whole number from 0 up to but not including the bound. */
  public int below(int bound) {
    return (int) (uniform() * bound);
  }

  public double exponential(double mean) {
    return -mean * StrictMath.log(1 - uniform());
  }

  public String characters(int count) {
    byte[] text = new byte[count];
    for (int i = 0; i < count; i++) {
      text[i] = BASE64[(int) (next() >>> 58)];
    }
    return new String(text, ISO_8859_1);
  }

  public byte[] bytes(int count) {
    byte[] bytes = new byte[count];
    for (int i = 0; i < count; i++) {
      bytes[i] = (byte) (next() >>> 56);
    }
    return bytes;
  }

  public void skip(int count) {
    state += GAMMA * count;
  }

  long next() {
    state += GAMMA;
    long z = (state ^ (state >>> 30)) * 0xbf58476d1ce4e5b9L;
    z = (z ^ (z >>> 27)) * 0x94d049bb133111ebL;
    return z ^ (z >>> 31);
  }
}
