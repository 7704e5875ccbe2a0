package org.blindrelay.store;

/** A row that the search tree lists under another key than the row's own. One has rotted. */
public final class DisputedRow {
  final Batch.Write asListed;
  final Batch.Write asWritten;

  public DisputedRow(Engine.Table table, byte[] listedKey, byte[] ownKey, byte[] value) {
    this.asListed = new Batch.Write(table, listedKey, value);
    this.asWritten = new Batch.Write(table, ownKey, value);
  }
}
