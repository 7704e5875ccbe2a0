package org.blindrelay.client.auth;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toCollection;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.blindrelay.access.Role;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.jspecify.annotations.Nullable;

/**
 * Tells an administrator where the grants are not what the merged roster gives, as happens when two
 * act apart. It mends nothing, since a key cannot be taken back and a removal holds work.
 */
final class RosterNotices {
  private static final int MAX_NAMED = 10;
  private static final String REMEDY =
      " Run 'people plan' and 'people apply' with the right roster.";

  private record Notice(String text, boolean isExcess) {}

  private record Compared(List<Object> inputs, List<Notice> notices) {}

  private final AuthContext auth;
  private final Map<Hash, Compared> compared = new HashMap<>();

  RosterNotices(AuthContext auth) {
    this.auth = auth;
  }

  /** Those who have too much come first. */
  List<String> of(Personnel personnel) {
    SpaceState directory = requireNonNull(auth.spaces.current(auth.organization.directory()));
    List<Notice> all = new ArrayList<>();
    for (String person : personnel.clashes.keySet()) {
      all.add(
          new Notice(
              ("Two administrators gave " + person + " different teams or roles at once, so the")
                  + (" roster gives only what both gave." + REMEDY),
              true));
    }
    Function<PublicKey, @Nullable DirectoryEntry> entries = auth.directory.evenIfShutOut();
    for (SpaceState space : auth.spaces.all()) {
      List<Object> inputs = List.of(space, directory, personnel, auth.revocations.list().hash());
      Compared known = compared.get(space.id());
      if (known == null || !known.inputs.equals(inputs)) {
        if (auth.verifiedStore.isAccessDamaged(space.id())) {
          continue;
        }
        known = new Compared(inputs, compare(space, personnel, entries));
        compared.put(space.id(), known);
      }
      all.addAll(known.notices);
    }
    all.sort(Comparator.comparing(notice -> !notice.isExcess));
    List<String> texts =
        all.stream().limit(MAX_NAMED).map(Notice::text).collect(toCollection(ArrayList::new));
    if (all.size() > MAX_NAMED) {
      texts.add("More roles (" + (all.size() - MAX_NAMED) + ") differ from the roster." + REMEDY);
    }
    return texts;
  }

  private List<Notice> compare(
      SpaceState space,
      Personnel personnel,
      Function<PublicKey, @Nullable DirectoryEntry> entries) {
    List<Notice> notices = new ArrayList<>();
    if (space.role() == null || auth.trust.doubts(space.id())) {
      return notices;
    }
    for (Entitlements.Gap gap :
        personnel.entitlements.gaps(auth.verifiedStore.access(space.id()))) {
      DirectoryEntry entry =
          gap.due() == null ? entries.apply(gap.device()) : auth.directory.get(gap.device());
      if (entry != null && entry.followsRoster() && !gap.suspended()) {
        notices.add(
            new Notice(
                ("In "
                        + space.label()
                        + ", "
                        + entry.name()
                        + " of "
                        + personnel.ownerOf(gap.device()))
                    + (" has "
                        + describe(gap.has())
                        + ", but the roster gives it "
                        + describe(gap.due()))
                    + "."
                    + REMEDY,
                gap.isExcess()));
      }
    }
    if (personnel.stored.everNamedApprovers()) {
      personnel
          .entitlements
          .approverGaps(auth.verifiedStore.access(space.id()), auth.keyring.approvals(), true)
          .forEach(
              (device, isDue) -> {
                DirectoryEntry entry = auth.directory.get(device);
                if (entry != null && entry.followsRoster()) {
                  String who =
                      "In "
                          + space.label()
                          + ", "
                          + entry.name()
                          + " of "
                          + personnel.ownerOf(device);
                  String how =
                      isDue
                          ? " is no approver, but the roster makes it one."
                          : " is an approver, but not on the roster.";
                  notices.add(new Notice(who + how + REMEDY, !isDue));
                }
              });
    }
    return notices;
  }

  private static String describe(@Nullable Role role) {
    return role == null ? "no role" : "the role " + role;
  }
}
