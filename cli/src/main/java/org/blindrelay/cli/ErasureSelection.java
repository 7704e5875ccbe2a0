package org.blindrelay.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.blindrelay.access.Role;
import org.blindrelay.client.Device;
import org.blindrelay.client.Roster;
import org.blindrelay.client.Space;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The documents that an erasure command names, in one space or in many. */
final class ErasureSelection {
  @Parameters(index = "0", paramLabel = "SPACE", description = "Its name, or * for all.")
  String space;

  @Parameters(index = "1..*", paramLabel = "DOC", description = "The documents' names.")
  List<String> names = new ArrayList<>();

  @Option(
      names = "--from",
      paramLabel = "FILE",
      description = "One on each line, as 'query --with-space' prints them; - is standard input.")
  @Nullable Path from;

  private final Map<String, List<String>> bySpace = new TreeMap<>();

  /** Whether documents are named, even if by a list that is empty. */
  boolean isExplicit() {
    return from != null || !names.isEmpty();
  }

  /** Call it before the device is opened, which an earlier command in a pipe may have open. */
  void read() throws IOException {
    if (space.equals(Roster.EVERY_SPACE) && !names.isEmpty()) {
      throw new Exit.UsageException("with the space *, name the documents with --from.");
    }
    names.forEach(name -> add(space, name));
    if (from != null) {
      DocumentList.read(from, space, this::add);
    }
  }

  private void add(String spaceName, String name) {
    bySpace.computeIfAbsent(spaceName, unused -> new ArrayList<>()).add(name);
  }

  /** The names for each space. None means all that is requested or held there. */
  Map<Space, List<String>> in(Device device) {
    Map<Space, List<String>> all = new LinkedHashMap<>();
    if (isExplicit()) {
      bySpace.forEach((name, documents) -> all.put(device.space(name), documents));
    } else if (space.equals(Roster.EVERY_SPACE)) {
      device.spaces().stream()
          .filter(each -> each.role() == Role.ADMIN && each.isFollowed())
          .forEach(each -> all.put(each, List.of()));
    } else {
      all.put(device.space(space), List.of());
    }
    return all;
  }
}
