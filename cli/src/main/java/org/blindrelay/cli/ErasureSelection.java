package org.blindrelay.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.blindrelay.access.Role;
import org.blindrelay.client.Device;
import org.blindrelay.client.Roster;
import org.blindrelay.client.Space;
import org.blindrelay.client.names.Names;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.format.Hash;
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

  /** The heads that the list gives, by space and name. */
  private final Map<String, Map<String, List<Hash>>> judged = new TreeMap<>();

  /** The spaces that the list tells from others by nothing but their names. */
  private final Set<String> onlyNamed = new TreeSet<>();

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

  private void add(DocumentList.Line line) {
    add(line.space(), line.name());
    List<Hash> heads = line.heads();
    if (heads == null) {
      onlyNamed.add(line.space());
    } else {
      judged.computeIfAbsent(line.space(), unused -> new TreeMap<>()).put(line.name(), heads);
    }
  }

  /** Throws unless the list means here and now just what it meant where it was made. */
  void requireAsJudged(Device device) {
    judged.forEach((name, versions) -> listed(device, name).erasures().plan(versions));
  }

  /** Each device gives a plain name to the space that reached it first, and a list may travel. */
  private Space listed(Device device, String name) {
    if (!onlyNamed.contains(name) && device.hasSpace(name)) {
      return device.space(name);
    }
    Map<String, Space> fitting = new TreeMap<>();
    for (Space each : device.spaces()) {
      String plain = Names.base(each.name());
      String qualified = Names.qualified(plain, each.id());
      if (List.of(plain, qualified).contains(Names.normalized(name))) {
        fitting.put(qualified, each);
      }
    }
    if (fitting.size() > 1) {
      throw new BlindrelayException(
          ("several spaces are called " + Names.shown(name) + ". Nothing was done. Write one of ")
              + (Names.shown(String.join(", ", fitting.keySet())) + " in the list."));
    }
    return fitting.values().stream().findAny().orElseGet(() -> device.space(name));
  }

  private void add(String spaceName, String name) {
    bySpace.computeIfAbsent(spaceName, unused -> new ArrayList<>()).add(name);
  }

  /** The names for each space. None means all that is requested or held there. */
  Map<Space, List<String>> in(Device device) {
    Map<Space, List<String>> all = new TreeMap<>(Comparator.comparing(Space::name));
    if (isExplicit()) {
      bySpace.forEach(
          (name, documents) -> all.merge(listed(device, name), documents, ErasureSelection::both));
    } else if (space.equals(Roster.EVERY_SPACE)) {
      for (Space each : device.spaces()) {
        boolean isAdmin = each.role() == Role.ADMIN;
        if (isAdmin && each.isFollowed()) {
          all.put(each, List.of());
        } else if (isAdmin || each.erasures().isAnyPending()) {
          // Work that came after an erasure does not reach a device that does not follow its space.
          Output.warn(
              (Names.shown(each.name()) + " is left out, since this device ")
                  + (isAdmin ? "does not follow it." : "is not its admin."));
        }
      }
    } else {
      all.put(device.space(space), List.of());
    }
    return all;
  }

  private static List<String> both(List<String> some, List<String> more) {
    return Stream.concat(some.stream(), more.stream()).toList();
  }
}
