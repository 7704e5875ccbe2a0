package org.blindrelay.fleet.bench.restart;

import static org.blindrelay.fleet.workload.Fleet.ADMINISTRATOR;

import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.blindrelay.client.Device;
import org.blindrelay.client.auth.identity.EnrolmentRequest;
import org.blindrelay.client.auth.identity.Identity;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.fleet.history.HistoryPlan;
import org.blindrelay.fleet.history.SpaceHistory;
import org.blindrelay.fleet.history.SpaceKeys;
import org.blindrelay.fleet.kit.Administrator;
import org.blindrelay.fleet.workload.Edit;
import org.blindrelay.fleet.workload.Fleet;
import org.blindrelay.fleet.workload.Names;
import org.blindrelay.fleet.workload.Workload;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.ChangeContext;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.Part;
import org.blindrelay.format.Signer;
import org.blindrelay.secrets.ContentKey;

/**
 * The history of port-call.json at another size: fewer or more ships, each as busy as there. Its
 * organization is real, and lives in memory.
 */
final class ScaledHistory {
  /** A ship's home space. From 60 million changes on, its busy document is a long one. */
  static final int READ_SPACE = 1;

  /** Its most edited document, and an everyday one. */
  static final int BUSY_DOCUMENT = 0;

  static final int QUIET_DOCUMENT = 20;

  private static final int CHANGES_PER_SHIP = 60_000;
  private static final int CREW = 8;

  /** What the administrator wrote in one space: its access records and keys, or an inbox. */
  record Records(Hash space, List<Part> parts, List<Item> items) {}

  final Fleet fleet;
  final Administrator administrator = Administrator.create();
  private final int bundleLimit;
  private final HistoryPlan plan;
  private final List<Signer> signers = new ArrayList<>();
  private final List<Hash> spaces = new ArrayList<>();
  private final Map<String, IntPredicate> guests = new LinkedHashMap<>();

  ScaledHistory(long changes, int bundleLimit) {
    this.bundleLimit = bundleLimit;
    fleet = new Fleet(workload(changes));
    plan = new HistoryPlan(fleet, (space, document) -> true);
  }

  private static Workload workload(long changes) {
    long ships = Math.max(4, changes / CHANGES_PER_SHIP);
    long returning = ships / 2 * CREW;
    long ashore = ships * CREW - returning;
    long shoreChanges = Math.min(2000, changes / ashore / 7);
    long longDocuments = changes < 3_000_000 ? 0 : Math.max(1, ships / 500);
    return Workload.parse(
        String.format(
            Locale.ROOT,
            """
            {"devices": %d, "shared_spaces": %d, "documents": %d, "history_changes": %d,
             "long_docs": {"count": %d, "changes": 100000}, "shore_changes": %d,
             "returning_devices": %d, "new_devices": 0, "live": {"devices": 0, "interval_s": 5}}
            """,
            ships * CREW,
            Math.max(2, ships * 2 / 5),
            changes / 60,
            changes - ashore * shoreChanges - longDocuments * 100_000,
            longDocuments,
            shoreChanges,
            returning));
  }

  /** Enrols a device that is no part of the fleet, to be granted some spaces by {@link #found}. */
  void invite(Device guest, IntPredicate follows) {
    guest.join(administrator.core().enroll(guest.enrolmentRequest()));
    guests.put(guest.name(), follows);
  }

  /** Enrols the fleet, and founds and grants its spaces. */
  void found() {
    List<Identity> identities =
        IntStream.range(0, fleet.devices())
            .parallel()
            .mapToObj(Administrator::applicant)
            .map(Core::identity)
            .toList();
    identities.forEach(identity -> signers.add(identity.signer()));
    List<EnrolmentRequest> requests =
        identities.parallelStream()
            .map(one -> new EnrolmentRequest(one.name(), one.keys()))
            .toList();
    administrator.core().with(parts -> parts.administration().enroll(requests));
    for (int space = 0; space < fleet.spaces(); space++) {
      List<String> writers = new ArrayList<>();
      fleet.followers(space).forEach(device -> writers.add(Names.device(device)));
      for (Map.Entry<String, IntPredicate> guest : guests.entrySet()) {
        if (guest.getValue().test(space)) {
          writers.add(guest.getKey());
        }
      }
      spaces.add(administrator.found(space, writers, List.of()));
    }
  }

  Hash id(int space) {
    return spaces.get(space);
  }

  /** Whether a space is among the last so many home spaces. */
  IntPredicate lastShips(int count) {
    int ships = fleet.workload().population().ships();
    return space -> space < ships && space >= ships - Math.min(count, ships / 3);
  }

  Records records(Hash space) {
    Records records = new Records(space, new ArrayList<>(), new ArrayList<>());
    administrator.visit(space, records.parts::add, records.items::add);
    return records;
  }

  /** Makes a space's bundles. Thread-safe. */
  List<Bundle> bundles(int space) {
    List<Bundle> bundles = new ArrayList<>();
    SpaceHistory.build(
        plan,
        space,
        new Keys(id(space)),
        bundleLimit,
        (author, ashore, bundle) -> bundles.add(bundle));
    return bundles;
  }

  /** What the counter of a document in {@link #READ_SPACE} must be, by the draws alone. */
  long expectedCounter(int number) {
    AtomicLong sum = new AtomicLong();
    plan.replay(
        READ_SPACE,
        (author, document, ashore, edits) ->
            edits.stream()
                .filter(edit -> document == number && edit.kind() == Edit.Kind.COUNTER)
                .forEach(edit -> sum.addAndGet(edit.at())));
    return sum.get();
  }

  static long counter(Device device, int document) {
    return device
        .space(Names.space(READ_SPACE))
        .document(Names.document(document))
        .read()
        .get(Names.COUNTER)
        .getAsLong();
  }

  private final class Keys implements SpaceKeys {
    private final Hash space;
    private final ContentKey key;
    private final Random nonces = new SecureRandom();
    private final Map<Integer, ChangeContext> contexts = new HashMap<>();

    Keys(Hash space) {
      this.space = space;
      this.key = administrator.firstKey(space);
    }

    @Override
    public ContentKey contentKey() {
      return key;
    }

    @Override
    public ChangeContext context(int author) {
      return contexts.computeIfAbsent(
          author, unused -> administrator.contextOf(space, signer(author).publicKey()));
    }

    @Override
    public Signer signer(int author) {
      return author == ADMINISTRATOR ? administrator.core().signer() : signers.get(author);
    }

    @Override
    public Random nonces() {
      return nonces;
    }
  }
}
