package org.blindrelay.client.status;

import static java.util.stream.Collectors.toList;
import static java.util.stream.Collectors.toSet;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.blindrelay.access.AccessRecord;
import org.blindrelay.access.IdSummary;
import org.blindrelay.access.Rights;
import org.blindrelay.access.SpaceAccess;
import org.blindrelay.access.StatusKey;
import org.blindrelay.client.EnrolledDevice;
import org.blindrelay.client.FleetDevice;
import org.blindrelay.client.FleetDevice.Heard;
import org.blindrelay.client.FleetList;
import org.blindrelay.client.auth.AuthContext;
import org.blindrelay.client.auth.SpaceState;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.secrets.ContentKey;
import org.blindrelay.secrets.DeviceSecrets;
import org.blindrelay.sync.link.NodeStatuses;
import org.blindrelay.wire.Statuses;
import org.jspecify.annotations.Nullable;

/** Checks the nodes' statuses, and compares them with what an administrator's device knows. */
public final class StatusReader {
  private final List<EnrolledDevice> devices;
  private final Map<Hash, ContentKey> epochKeys = new HashMap<>();
  private final Map<Hash, DeviceSecrets> readers = new ConcurrentHashMap<>();
  private final Map<Integer, List<SpaceState>> withErasures = new HashMap<>();
  private final Map<PublicKey, List<Seat>> seats = new HashMap<>();
  private final IdSummary revocations;
  private final IdSummary allErasures;
  private volatile boolean lacksErasures;

  /**
   * The earlier of the device's time and the node's counts, so that neither a wrong clock nor the
   * host can make a status look recent.
   */
  private record Copy(Envelope envelope, long asOfMillis) {
    static Copy of(Statuses.Entry entry) {
      Envelope envelope = Envelope.decode(entry.getStatus().toByteArray());
      long second = Math.max(0, Math.min(entry.getUnixSeconds(), envelope.unixMillis() / 1000));
      return new Copy(envelope, Math.min(envelope.unixMillis() - 999, second * 1000) + 999);
    }
  }

  /**
   * That a device was ever granted a space with erasures, and so may have it from a shipmate.
   *
   * @param endings the prefixes of the removals that follow all of its grants there
   */
  private record Seat(SpaceState space, Set<Integer> endings) {}

  /** Needs a transaction, and throws unless the device is an administrator. */
  public StatusReader(AuthContext auth) {
    devices = auth.administration.fleet();
    Hash directory = auth.organization.directory();
    for (AccessRecord epoch : auth.verifiedStore.access(directory).epochs()) {
      epochKeys.computeIfAbsent(epoch.id(), id -> auth.keys.key(directory, id));
    }
    revocations = IdSummary.of(StatusKey.revocationsIn(auth.revocations.list()));
    List<SpaceState> spaces = auth.spaces.all();
    allErasures = StatusBody.erasuresOf(spaces);
    spaces.removeIf(space -> space.erasures().count() == 0);
    for (SpaceState space : spaces) {
      withErasures
          .computeIfAbsent(StatusBody.Space.of(space).prefix(), unused -> new ArrayList<>())
          .add(space);
      if (auth.verifiedStore.isAccessDamaged(space.id())) {
        lacksErasures = true;
      } else {
        enterSeats(space, auth.verifiedStore.access(space.id()));
      }
    }
  }

  private void enterSeats(SpaceState space, SpaceAccess access) {
    Rights rights = access.rights();
    for (PublicKey device : rights.everGranted()) {
      List<AccessRecord> grants = rights.allGrants(device);
      Set<Integer> endings =
          access.isMember(device)
              ? Set.of()
              : rights.removals().stream()
                  .map(AccessRecord::id)
                  .filter(
                      removal ->
                          grants.stream().allMatch(grant -> access.follows(removal, grant.id())))
                  .map(StatusBody::prefixOf)
                  .collect(toSet());
      seats.computeIfAbsent(device, unused -> new ArrayList<>(1)).add(new Seat(space, endings));
    }
  }

  public int deviceCount() {
    return devices.size();
  }

  /** Needs no transaction. It uses every core. */
  public FleetList read(NodeStatuses nodes, List<String> earlierGaps) {
    List<String> gaps = new ArrayList<>(earlierGaps);
    gaps.addAll(nodes.gaps());
    FleetList fleet = read(nodes.entries(), gaps);
    long older =
        fleet.devices().stream()
            .filter(device -> !device.revoked())
            .map(FleetDevice::status)
            .filter(
                status ->
                    status != null && status.asOf().getEpochSecond() < nodes.lostUntilSeconds())
            .count();
    if (older == 0) {
      return fleet;
    }
    gaps = new ArrayList<>(fleet.gaps());
    gaps.add(
        "A node has lost statuses, since it was restarted after its disk had filled. Some devices ("
            + (older + ") have left none since, so theirs may be old."));
    return new FleetList(fleet.devices(), gaps);
  }

  /** The same, of statuses that came some other way. */
  public FleetList read(List<Statuses.Entry> entries, List<String> gaps) {
    Map<PublicKey, List<Statuses.Entry>> byDevice = new HashMap<>();
    for (Statuses.Entry entry : entries) {
      if (entry.getDevice().size() == PublicKey.BYTES) {
        PublicKey device = PublicKey.fromBytes(entry.getDevice().toByteArray());
        byDevice.computeIfAbsent(device, unused -> new ArrayList<>(1)).add(entry);
      }
    }
    AtomicInteger unreadable = new AtomicInteger();
    List<FleetDevice> listed =
        devices.parallelStream()
            .map(
                device ->
                    FleetDevice.of(
                        device,
                        newest(
                            device.id(),
                            byDevice.getOrDefault(device.id(), List.of()),
                            unreadable)))
            .collect(toList());
    List<String> allGaps = new ArrayList<>(gaps);
    if (unreadable.get() > 0) {
      allGaps.add(
          "Statuses that are false, or under a key that this device lacks, were left out ("
              + (unreadable + ")."));
    }
    if (lacksErasures) {
      allGaps.add(
          "Some devices know of erasures that this one does not, so it cannot tell who lacks"
              + " those. Ask on a synced device that is in every space.");
    }
    return new FleetList(listed, allGaps);
  }

  private FleetDevice.@Nullable Status newest(
      PublicKey device, List<Statuses.Entry> entries, AtomicInteger unreadable) {
    List<Copy> copies = new ArrayList<>();
    for (Statuses.Entry entry : entries) {
      try {
        copies.add(Copy.of(entry));
      } catch (FormatException e) {
        unreadable.incrementAndGet();
      }
    }
    copies.sort(
        Comparator.comparingLong(Copy::asOfMillis)
            .thenComparingLong(copy -> copy.envelope.unixMillis())
            .reversed());
    for (Copy copy : copies) {
      try {
        return judge(
            device, copy.envelope.open(device, readersOf(copy.envelope.epoch())), copy.asOfMillis);
      } catch (FormatException e) {
        unreadable.incrementAndGet();
      }
    }
    return null;
  }

  private DeviceSecrets readersOf(Hash epoch) {
    ContentKey key = epochKeys.get(epoch);
    if (key == null) {
      throw new FormatException("this device lacks its key");
    }
    return readers.computeIfAbsent(epoch, unused -> Envelope.readersOf(key));
  }

  private FleetDevice.Status judge(PublicKey device, StatusBody body, long asOfMillis) {
    List<StatusBody.Space> spaces = body.spaces();
    Heard erasures =
        spaces != null || allErasures.count() == 0 || allErasures.equals(body.allErasures())
            ? Heard.ALL
            : Heard.UNKNOWN;
    List<String> lacking = new ArrayList<>();
    for (StatusBody.Space theirs : spaces == null ? List.<StatusBody.Space>of() : spaces) {
      List<SpaceState> known = withErasures.getOrDefault(theirs.prefix(), List.of());
      if (theirs.erasures().count()
          > known.stream().mapToLong(ours -> ours.erasures().count()).sum()) {
        lacksErasures = true;
      }
      for (SpaceState ours : known) {
        Heard heard = compare(theirs.erasures(), ours.erasures());
        if (heard != Heard.ALL) {
          lacking.add(ours.label());
          erasures = erasures == Heard.NOT_ALL ? erasures : heard;
        }
      }
    }
    for (SpaceState unheld :
        spaces == null ? List.<SpaceState>of() : mayHaveGot(device, spaces, body.erasedAfter())) {
      lacking.add(unheld.label());
      erasures = erasures == Heard.NOT_ALL ? erasures : Heard.UNKNOWN;
    }
    return new FleetDevice.Status(
        Instant.ofEpochMilli(asOfMillis),
        body.version(),
        body.synced(),
        body.unsentChanges(),
        body.unsentItems(),
        compare(body.revocations(), revocations),
        erasures,
        lacking,
        body.isCopy());
  }

  /** The spaces with erasures that it did not hold, but for those that it has erased for good. */
  private List<SpaceState> mayHaveGot(
      PublicKey device, List<StatusBody.Space> held, List<Integer> erasedAfter) {
    Set<Integer> prefixes = held.stream().map(StatusBody.Space::prefix).collect(toSet());
    return seats.getOrDefault(device, List.of()).stream()
        .filter(seat -> !prefixes.contains(StatusBody.prefixOf(seat.space.id())))
        .filter(seat -> Collections.disjoint(seat.endings, erasedAfter))
        .map(Seat::space)
        .collect(toList());
  }

  /** One that has others besides may still lack some of ours. */
  private static Heard compare(IdSummary theirs, IdSummary ours) {
    if (ours.count() == 0 || theirs.equals(ours)) {
      return Heard.ALL;
    }
    return theirs.count() <= ours.count() ? Heard.NOT_ALL : Heard.UNKNOWN;
  }
}
