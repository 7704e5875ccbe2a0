package org.blindrelay.host;

/** A budget that refills at a steady rate up to a ceiling, and can be overdrawn by as much. */
public final class TokenBucket {
  private final double perMilli;
  private final double ceiling;
  private double balance;
  private long updatedAt;

  public TokenBucket(double perMilli, double ceiling, long now) {
    this.perMilli = perMilli;
    this.ceiling = ceiling;
    this.balance = ceiling;
    this.updatedAt = now;
  }

  public void spend(double cost, long now) {
    balance = Math.max(-ceiling, balance(now) - cost);
    updatedAt = now;
  }

  /** How long until it is no longer overdrawn. */
  public long waitMillis(long now) {
    return (long) Math.ceil(Math.max(0, -balance(now)) / perMilli);
  }

  private double balance(long now) {
    return Math.min(ceiling, balance + perMilli * (now - updatedAt));
  }
}
