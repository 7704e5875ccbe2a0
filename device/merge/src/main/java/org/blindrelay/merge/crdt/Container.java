package org.blindrelay.merge.crdt;

import com.google.gson.JsonElement;
import java.util.List;
import java.util.function.IntConsumer;

/** A slot's map, list, text or counter. It is identified by its path, not by who created it. */
public interface Container {
  /** Whether it has content that nobody has overwritten. */
  boolean isVisible();

  /** Whether it holds nothing at all, not even places that a late edit could name. */
  boolean isEmpty();

  /** Removes the content that the change saw. */
  void clear(Context context);

  JsonElement toJson();

  /** Reports the changes that wrote its visible content. */
  void forEachWriter(IntConsumer action);

  /** Reports at least every change which {@link #clear} would remove something of. */
  default void forEachNode(IntConsumer action) {
    forEachWriter(action);
  }

  /** Reports the changes that edited a list item, anywhere inside, that has been removed. */
  default void forEachLostEdit(IntConsumer action) {}

  /** Its bytes in memory, as if all of its merge metadata had been read. */
  long footprint();

  /** Writes it, given the writes of its slot. */
  void write(StateWriter out, List<Slot.Write> writes);
}
