package org.blindrelay.server.store;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.blindrelay.membership.trust.OwnStore.State;
import org.blindrelay.server.Disk;

/** The files by which releases up to 0.5.0 said what they knew of a node's store. */
record EarlierMarks(Path folder, Path store) {
  boolean hasRun() {
    return Files.exists(folder.resolve("started"));
  }

  State state() {
    if (has("restored") || has("unproven")) {
      return State.RESTORED;
    } else if (has("unexplained")) {
      return State.EMPTY;
    }
    return has("lost-rows") ? State.DAMAGED : State.WHOLE;
  }

  private boolean has(String name) {
    return Files.exists(folder.resolve(name)) || Files.exists(store.resolve(name));
  }

  /** Keeps a node that still runs 0.5.0, and reads no other file, from serving with this store. */
  void setRestored() {
    Disk.write(restored(), "This node's store has yet to catch up.\n");
  }

  void clearRestored() {
    Disk.delete(restored());
  }

  private Path restored() {
    return folder.resolve("restored");
  }

  void deleteOthers() {
    Stream.of("started", "novice", "restored", "unproven", "unexplained", "lost-rows")
        .flatMap(name -> Stream.of(folder.resolve(name), store.resolve(name)))
        .filter(file -> Files.exists(file) && !file.equals(restored()))
        .forEach(Disk::delete);
  }
}
