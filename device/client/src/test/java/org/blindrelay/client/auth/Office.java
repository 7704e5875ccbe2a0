package org.blindrelay.client.auth;

import com.google.gson.JsonObject;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import org.blindrelay.access.AccessRecord;
import org.blindrelay.access.Action;
import org.blindrelay.access.RevocationEntry;
import org.blindrelay.access.RevocationEntry.Erase;
import org.blindrelay.access.Role;
import org.blindrelay.access.SpaceAccess;
import org.blindrelay.client.Document;
import org.blindrelay.client.EnrolledDevice;
import org.blindrelay.client.HeldEdits;
import org.blindrelay.client.Member;
import org.blindrelay.client.auth.identity.RecoveryKit;
import org.blindrelay.client.auth.keys.Founding;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.format.ChangeContext;
import org.blindrelay.format.FormatLevel;
import org.blindrelay.format.FormatVersion;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.Part;
import org.blindrelay.format.PublicKey;
import org.blindrelay.format.Statement;
import org.blindrelay.secrets.ContentKey;
import org.blindrelay.store.Batch;
import org.blindrelay.store.Engine;
import org.blindrelay.store.MemoryEngine;
import org.blindrelay.store.SpaceStore;

/** An organization of devices in memory, between which a test carries items by hand. */
public final class Office {
  static final int BUNDLE_LIMIT = 1000;

  public final Random random;
  public final Core admin;
  public final Hash space;

  public Office(long seed) {
    this(seed, new MemoryEngine());
  }

  /** Founded at that format level. */
  public Office(long seed, FormatLevel level) {
    this(seed, new MemoryEngine(), level, admin -> admin.createSpace("aurora"));
  }

  /** With a space that an earlier release founded. */
  Office(long seed, FormatVersion rules) {
    this(
        seed,
        new MemoryEngine(),
        FormatLevel.OLDEST,
        admin -> admin.with(auth -> foundUnder(rules, auth)));
  }

  Office(long seed, Engine adminsEngine) {
    this(seed, adminsEngine, FormatLevel.NEWEST, admin -> admin.createSpace("aurora"));
  }

  private Office(long seed, Engine adminsEngine, FormatLevel level, Function<Core, Hash> found) {
    random = new Random(seed);
    admin =
        Core.createOrganization(
            adminsEngine, fork(), BUNDLE_LIMIT, "Tidewater", RecoveryKit.Keeper.ON_DEVICE, level);
    space = found.apply(admin);
  }

  public Random fork() {
    return new Random(random.nextLong());
  }

  Core enrol(String name) {
    return enrol(admin, name);
  }

  public Core enrol(Core by, String name) {
    Core device = Core.request(new MemoryEngine(), fork(), BUNDLE_LIMIT, name);
    device.join(by.enroll(device.enrolmentRequest()));
    return device;
  }

  public static List<String> revoke(Core by, String name) {
    return by.with(parts -> parts.revoker().revoke(name, Erase.NO));
  }

  /** Passes on the revocation list, with which every sync and every file begins. */
  public static void inform(Core from, Core to) {
    List<RevocationEntry> entries = from.with(parts -> parts.revocations.list().entries());
    to.run(() -> to.revocations().take(entries));
    to.afterDownload();
  }

  /** What an administrator does at the end of a sync in which the replicas call nothing late. */
  public static void finishSync(Core by) {
    by.run(
        () -> {
          by.removals().matchDirectory();
          by.removals().due().forEach(due -> by.removals().complete(due, List.of(), List.of()));
        });
  }

  static List<String> enrolled(Core administrator) {
    return administrator.with(parts -> parts.administration.devices()).stream()
        .map(EnrolledDevice::name)
        .toList();
  }

  /** Enrols a device, grants it the space, and brings it up to date with the administrator. */
  public Core member(String name, Role role) {
    Core device = enrol(name);
    admin.grant(space, Map.of(name, role));
    carry(admin, device);
    return device;
  }

  /** A copy of a member from before it wrote anything, as if restored from a backup. */
  Core twin(Core member) {
    String name = member.identity().name();
    ContentKey seed = member.identity().secrets().seed();
    Core twin = Core.request(new MemoryEngine(), fork(), BUNDLE_LIMIT, name, seed);
    twin.join(admin.enroll(twin.enrolmentRequest()));
    carry(admin, twin);
    return twin;
  }

  /** Enrols and promotes a second administrator of the organization. */
  public Core administrator(String name) {
    Core device = enrol(name);
    admin.with(parts -> parts.administration.promote(name));
    carryDirectory(admin, device);
    carry(admin, device);
    return device;
  }

  public void carry(Core from, Core to) {
    deliver(from, items(from, space), to);
  }

  public void carryDirectory(Core from, Core to) {
    deliver(from, items(from, admin.organization().directory()), to);
  }

  /** Carries items around the devices until a round brings nothing new. */
  public void settle(Core... devices) {
    for (int before = -1, now = 0; now != before; ) {
      before = now;
      now = 0;
      for (int i = 0; i < devices.length; i++) {
        Core next = devices[(i + 1) % devices.length];
        carry(devices[i], next);
        now += items(next, space).size();
      }
    }
  }

  public static List<Item> items(Core device, Hash space) {
    List<Item> items = new ArrayList<>();
    device.seal();
    device.run(() -> device.workspace().inventory(space, items::add));
    return items;
  }

  /** Delivers items in the given order, with those sheets of keys that the receiver would fetch. */
  public static void deliver(Core from, List<Item> items, Core to) {
    for (Item item : items) {
      if (item instanceof Statement record && record.isAccessRecord()) {
        PublicKey receiver = to.identity().id();
        for (List<Hash> next = SpaceAccess.partsFor(receiver, record); !next.isEmpty(); ) {
          byte[] sheet = from.verifiedStore().store().space(item.space()).part(next.get(0));
          if (sheet == null) {
            break;
          }
          to.verifiedStore().store().space(item.space()).addPart(Part.decode(sheet));
          next = SpaceAccess.childrenFor(receiver, Part.decode(sheet));
        }
      }
      to.run(
          () -> to.verifiedStore().admit(to.verifiedStore().verifier().verify(item), new Batch()));
    }
    to.afterDownload();
    to.run(() -> to.removals().bearWitness());
  }

  public Document report(Core device) {
    return device.documents().document(device, space, "report");
  }

  /** Sets one field of the report, in a bundle of its own. */
  void write(Core device, String field) {
    JsonObject report = report(device).exists() ? report(device).read() : new JsonObject();
    report.addProperty(field, true);
    report(device).put(report);
    device.seal();
  }

  Set<String> fields(Core device) {
    return report(device).exists() ? report(device).read().keySet() : Set.of();
  }

  List<HeldEdits> held(Core device) {
    return device.with(parts -> parts.membership(space).held());
  }

  public void admitAll(Core device) {
    List<Hash> bundles = held(device).stream().map(HeldEdits::bundle).toList();
    device.run(() -> device.workspace().membership(space).admit(bundles));
  }

  List<String> memberNames(Core device) {
    return device.with(parts -> parts.membership(space).members()).stream()
        .map(Member::name)
        .toList();
  }

  public ChangeContext context(Core device) {
    return device.transact(() -> device.keyring().writeContext(space));
  }

  boolean hasKey(Core device, Hash epoch) {
    return device.transact(() -> device.keyring().key(space, epoch) != null);
  }

  /** Deletes an item's body behind the store's back, and has the device find that out. */
  public static void lose(Core device, Hash space, Hash item) {
    device.run(
        () -> {
          SpaceStore stored = device.verifiedStore().store().space(space);
          Engine engine = device.verifiedStore().store().engine();
          byte[] body = stored.body(item);
          Batch loss = new Batch();
          engine.scan(
              Engine.Table.BODIES,
              new byte[] {0},
              (key, value) ->
                  !Arrays.equals(value, body) || loss.delete(Engine.Table.BODIES, key) == null);
          engine.write(loss);
          stored.markDamaged(item);
        });
  }

  static Hash foundUnder(FormatVersion rules, AuthContext auth) {
    Founding founding =
        Founding.of(
            "old",
            auth.identity,
            auth.directory.requireAdministrator(),
            auth.organization.recovery(),
            List.of(),
            device -> false,
            auth.random);
    Action.Found now = (Action.Found) new AccessRecord(founding.record()).action();
    Action.Found then =
        new Action.Found(
            now.credential(),
            now.commitment(),
            now.sealedName(),
            now.grants(),
            now.sealedNames(),
            rules);
    return auth.recorder.publish(
        AccessRecord.found(auth.identity.signer(), then, founding.wraps()),
        founding.wraps(),
        new Batch());
  }

  /** All that a rename by 0.4.0 left in the space. */
  public void nameOwnerInSpace(Core device, String person) {
    Map<Fact, String> owner = Map.of(Fact.owner(device.signer().publicKey()), person);
    admin.run(
        () ->
            Facts.record(
                admin.workspace(), space, admin.keyring().writeContext(space).epoch(), owner));
  }
}
