package org.blindrelay.merge;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.Operation.Kind;
import org.blindrelay.merge.SharedList.Item;

/**
 * The edit that leaves one copy of a list item, where a {@link Resolution} and others concurrent
 * with it brought back the same one, and the copies are still equal. It keeps the earliest, so that
 * all their authors may make it at once. Otherwise it is empty.
 */
public final class SecondCopy implements Consumer<Transaction> {
  private final Hash resolution;
  private final Past past;

  public SecondCopy(Hash resolution, Past past) {
    this.resolution = resolution;
    this.past = past;
  }

  @Override
  public void accept(Transaction transaction) {
    Editor editor = transaction.editor;
    search(editor, editor.root(), editor.history().ids.find(resolution, 0));
  }

  private void search(Editor editor, Location place, int node) {
    if (place.is(ValueType.MAP)) {
      for (Map.Entry<String, Slot> entry : place.map().entries()) {
        search(editor, requireNonNull(place.child(entry.getKey())), node);
      }
    } else if (place.is(ValueType.LIST)) {
      List<Item> items = place.slot().list().shownItems();
      for (int i = 0; i < items.size(); i++) {
        Item own = items.get(i);
        if (Ids.node(own.id) != node) {
          search(editor, place.item(i), node);
        } else {
          History history = editor.history();
          items.stream()
              .filter(other -> other.id == own.id || isTwin(other, own, history))
              .sorted((a, b) -> history.compare(Ids.node(a.id), Ids.node(b.id)))
              .skip(1)
              .forEachOrdered(later -> editor.remove(place, place.path.item(later.id)));
          return;
        }
      }
    }
  }

  private boolean isTwin(Item other, Item own, History history) {
    int first = Ids.node(other.id);
    int second = Ids.node(own.id);
    if (history.saw(first, second)
        || history.saw(second, first)
        || !Json.equal(other.slot.toJson(), own.slot.toJson())) {
      return false;
    }
    Map<Hash, Integer> nodes = new HashMap<>();
    nodes.put(history.ids.id(first), first);
    nodes.put(resolution, second);
    Map<Integer, Path> originals = new HashMap<>();
    past.forEach(
        change -> {
          Integer node = nodes.get(change.id());
          if (node != null) {
            // A resolution starts by removing the original again.
            OperationReader.read(
                    change.plaintext(), node, (depth, rank) -> history.resolve(node, depth, rank))
                .stream()
                .filter(operation -> !operation.isMark())
                .findFirst()
                .filter(operation -> operation.kind() == Kind.REMOVE)
                .ifPresent(removal -> originals.put(node, removal.path()));
          }
        });
    return originals.size() == 2 && new HashSet<>(originals.values()).size() == 1;
  }
}
