package org.blindrelay.merge.undo;

import static java.util.Objects.requireNonNull;

import java.util.function.Consumer;
import org.blindrelay.format.Encoder;
import org.blindrelay.merge.crdt.IdRuns;
import org.blindrelay.merge.crdt.IdRuns.IdRange;
import org.blindrelay.merge.graph.History;
import org.blindrelay.merge.graph.Ids;
import org.blindrelay.merge.undo.Excerpt.Item;
import org.blindrelay.merge.undo.Excerpt.Members;
import org.blindrelay.merge.undo.Excerpt.Rows;
import org.blindrelay.merge.undo.Excerpt.Text;

/** Writes the {@link Originals} of what one undo made, by laying its result beside its plan. */
final class LinkWriter {
  /** Ends the entries of one place. */
  static final int END = 0;

  /** Copies and their originals follow. */
  static final int LINK = 1;

  /** A key follows, and then the entries of that member. */
  static final int MEMBER = 2;

  /** An id follows, and then the entries of that row. */
  static final int ROW = 3;

  private final History planned;
  private final History made;

  /** The second history is the first and then the undo, perhaps numbered in another way. */
  LinkWriter(History planned, History made) {
    this.planned = planned;
    this.made = made;
  }

  static byte[] none() {
    return new Encoder().varint(END).toBytes();
  }

  /** The two must have the same value. */
  byte[] write(Excerpt plan, Excerpt result) {
    return entries(plan, result).varint(END).toBytes();
  }

  private Encoder entries(Excerpt plan, Excerpt result) {
    Encoder out = new Encoder();
    if (plan.writes().id() != Ids.START) {
      link(out, plan.writes().id(), result.writes().id());
    }
    if (plan instanceof Text text && result instanceof Text copy) {
      link(out, text.ids(), copy.ids());
    } else if (plan instanceof Members map && result instanceof Members copy) {
      map.byKey()
          .forEach(
              (key, member) ->
                  nest(
                      out,
                      name -> name.varint(MEMBER).string(key),
                      entries(member, requireNonNull(copy.byKey().get(key)))));
    } else if (plan instanceof Rows list && result instanceof Rows copy) {
      for (int i = 0; i < list.items().size(); i++) {
        addRow(out, list.items().get(i), copy.items().get(i));
      }
    }
    return out;
  }

  private void addRow(Encoder out, Item row, Item copy) {
    link(out, row.id(), copy.id());
    Encoder inside = entries(row.value(), copy.value());
    nest(out, name -> IdRuns.of(copy.id(), 1).write(name.varint(ROW), made), inside);
  }

  private static void nest(Encoder out, Consumer<Encoder> name, Encoder inside) {
    if (inside.size() > 0) {
      name.accept(out);
      out.raw(inside.toBytes()).varint(END);
    }
  }

  private void link(Encoder out, long original, long copy) {
    if (copy != Ids.START) {
      link(out, IdRuns.of(original, 1), IdRuns.of(copy, 1));
    }
  }

  private void link(Encoder out, IdRuns plan, IdRuns result) {
    IdRuns copies = new IdRuns();
    IdRuns originals = new IdRuns();
    for (IdRange range : result.ranges()) {
      if (Ids.node(range.end() - 1) >= planned.size()) {
        // A run of keystrokes may start before the undo.
        int old = (int) Math.max(planned.size() - range.first(), 0);
        copies.add(range.first() + old, range.length() - old);
        originals.addAll(plan.slice(range.index() + old, range.index() + range.length()));
      }
    }
    if (copies.size() > 0) {
      copies.write(out.varint(LINK), made);
      originals.write(out, planned);
    }
  }
}
