package org.blindrelay.merge.edit;

import com.google.gson.JsonElement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.Conflict;
import org.blindrelay.merge.Json;
import org.blindrelay.merge.Past;
import org.blindrelay.merge.conflict.ConflictFinder;
import org.blindrelay.merge.conflict.ConflictFinder.Finding;
import org.blindrelay.merge.crdt.Editor;
import org.blindrelay.merge.crdt.Location;
import org.blindrelay.merge.crdt.Path;
import org.blindrelay.merge.crdt.ValueType;

/** The places that a {@link Differ} writes whole, though it could write less or nothing. */
interface Overwrites {
  Overwrites NONE = (place, wanted) -> false;

  boolean include(Location place, JsonElement wanted);

  /** The keys of a map that show nothing, and are to be removed again unless they are wanted. */
  default List<String> hiddenKeysOf(Path map) {
    return List.of();
  }

  /**
   * Those of going back: each place with a conflict that the version lacked, and each text that
   * differs. Splices would leave a text's conflict standing, and two devices that made the same
   * ones would double what returns.
   */
  final class OfGoingBack implements Overwrites {
    /** Beyond so many characters, texts that have no conflict are spliced, to fit in one change. */
    private static final int MAX_CHARACTERS = 32 << 10;

    private final Set<Path> disputed = new HashSet<>();
    private final Set<Path> disputedSince = new HashSet<>();
    private final Map<Path, List<String>> hiddenKeys = new HashMap<>();
    private int room = MAX_CHARACTERS;

    /** Given the {@linkplain Path#digest digests} of the version's disputed places. */
    OfGoingBack(Editor editor, Past past, Set<Hash> disputedThen) {
      for (Finding found : ConflictFinder.find(editor.state(), editor.history(), past)) {
        Path path = found.path();
        // A row that is gone or doubled is compared as a row.
        if (found.isOfFile()
            || (path.key == null && found.conflict().kind() == Conflict.Kind.REMOVED)) {
          continue;
        }
        disputed.add(path);
        if (!disputedThen.contains(path.digest(editor.history()))) {
          disputedSince.add(path);
          if (path.key != null && found.conflict().values().get(0).removed()) {
            hiddenKeys
                .computeIfAbsent(path.prefix(path.length - 1), map -> new ArrayList<>())
                .add(path.key);
          }
        }
      }
    }

    @Override
    public boolean include(Location place, JsonElement wanted) {
      if (disputedSince.contains(place.path)) {
        return true;
      }
      return place.is(ValueType.TEXT)
          && Json.isString(wanted)
          && !Json.equal(place.toJson(), wanted)
          && (disputed.contains(place.path) || takeRoom(wanted.getAsString().length()));
    }

    private boolean takeRoom(int characters) {
      boolean fits = characters <= room;
      room -= fits ? characters : 0;
      return fits;
    }

    @Override
    public List<String> hiddenKeysOf(Path map) {
      return hiddenKeys.getOrDefault(map, List.of());
    }
  }
}
