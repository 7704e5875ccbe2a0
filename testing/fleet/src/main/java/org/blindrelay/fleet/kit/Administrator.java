package org.blindrelay.fleet.kit;

import static java.util.Objects.requireNonNull;

import java.security.SecureRandom;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.blindrelay.access.Role;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.fleet.workload.Names;
import org.blindrelay.format.ChangeContext;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.format.Part;
import org.blindrelay.format.PublicKey;
import org.blindrelay.secrets.ContentKey;
import org.blindrelay.store.MemoryEngine;
import org.blindrelay.store.SpaceStore;

/** The administrator of a generated fleet: a real device that lives in memory, and never syncs. */
public record Administrator(Core core) {
  private static final int BUNDLE_LIMIT = Integer.MAX_VALUE;

  /** Founds an organization with fresh random keys. */
  public static Administrator create() {
    return new Administrator(
        Core.createOrganization(new MemoryEngine(), new SecureRandom(), BUNDLE_LIMIT, "Tidewater"));
  }

  /** Makes a device in memory, which has yet to be enrolled. */
  public static Core applicant(int device) {
    return Core.request(new MemoryEngine(), new SecureRandom(), BUNDLE_LIMIT, Names.device(device));
  }

  /** Founds a space, in which the devices of these names write or read. */
  public Hash found(int space, List<String> writers, List<String> readers) {
    Hash id = core.createSpace(Names.space(space));
    Map<String, Role> roles = new LinkedHashMap<>();
    writers.forEach(name -> roles.put(name, Role.WRITER));
    readers.forEach(name -> roles.put(name, Role.READER));
    if (!roles.isEmpty()) {
      core.grant(id, roles);
    }
    return id;
  }

  public ContentKey firstKey(Hash space) {
    return core.transact(() -> requireNonNull(core.keyring().key(space, space)));
  }

  public ChangeContext contextOf(Hash space, PublicKey author) {
    return core.transact(() -> core.keyring().contextOf(space, author));
  }

  /** Everything that it has written to: spaces, inboxes and the directory. */
  public List<Hash> writtenSpaces() {
    return core.transact(() -> core.verifiedStore().store().spaces());
  }

  /** Visits what it has written to a space, each item and part after the parts that it names. */
  public void visit(Hash space, Consumer<Part> parts, Consumer<Item> items) {
    core.run(
        () -> {
          SpaceStore stored = core.verifiedStore().store().space(space);
          for (long position = 1; position <= stored.end().position(); position++) {
            Item item = Item.parseStored(space, requireNonNull(stored.body(position)));
            item.parts().forEach(part -> visitPart(stored, part, parts));
            items.accept(item);
          }
        });
  }

  private static void visitPart(SpaceStore stored, Hash id, Consumer<Part> parts) {
    Part part = Part.decode(requireNonNull(stored.part(id)));
    part.children().forEach(child -> visitPart(stored, child, parts));
    parts.accept(part);
  }
}
