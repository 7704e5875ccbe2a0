package org.blindrelay.access;

import static org.blindrelay.format.FormatException.check;

import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Part;
import org.blindrelay.format.PublicKey;
import org.blindrelay.format.Signer;
import org.blindrelay.format.Statement;
import org.jspecify.annotations.Nullable;

/** A parsed access record: who did what, by right of which grant, and the keys that go with it. */
public final class AccessRecord {
  private final Hash id;
  private final PublicKey author;
  private final List<Hash> needs;
  private final List<Hash> parts;
  private final Hash authority;
  private final Action action;
  private final byte[] wrapRoot;

  /** Throws {@link FormatException} if the payload is malformed. */
  public AccessRecord(Statement statement) {
    check(statement.isAccessRecord(), "not an access record");
    Decoder in = new Decoder(statement.payload());
    this.id = statement.id();
    this.author = statement.author();
    this.needs = statement.needs();
    this.parts = statement.parts();
    this.action = ActionCodec.decode(in);
    check(founds() == needs.isEmpty(), "only a founding record needs no other");
    this.authority = founds() ? id : in.hash();
    this.wrapRoot = in.bytes();
    in.finish();
  }

  private AccessRecord(AccessRecord whole, Action action) {
    this.id = whole.id;
    this.author = whole.author;
    this.needs = whole.needs;
    this.parts = whole.parts;
    this.action = action;
    this.authority = whole.authority;
    this.wrapRoot = whole.wrapRoot;
  }

  AccessRecord with(Action abridged) {
    return new AccessRecord(this, abridged);
  }

  /** Signs the record that founds a space. */
  public static Statement found(Signer author, Action.Found action, Wraps wraps) {
    Encoder out = new Encoder();
    ActionCodec.encode(action, out);
    return Statement.access(
        Hash.ZERO, author, List.of(), wraps.top(), out.bytes(wraps.root()).toBytes());
  }

  /**
   * Signs any later record.
   *
   * @param authority the record that gave the author its role
   * @param parents the records that this one follows
   */
  public static Statement sign(
      Hash space,
      Signer author,
      Hash authority,
      Collection<Hash> parents,
      Action action,
      Wraps wraps) {
    Set<Hash> needs = new TreeSet<>(parents);
    needs.add(authority);
    needs.addAll(action.epochs());
    if (action instanceof Action.Repair repair) {
      needs.add(repair.repaired());
    }
    Encoder out = new Encoder();
    ActionCodec.encode(action, out);
    byte[] payload = out.id(authority).bytes(wraps.root()).toBytes();
    return Statement.access(space, author, needs, wraps.top(), payload);
  }

  public Hash id() {
    return id;
  }

  public PublicKey author() {
    return author;
  }

  public Action action() {
    return action;
  }

  /** The record that gave the author its role. A founding record is its own authority. */
  public Hash authority() {
    return authority;
  }

  public boolean founds() {
    return action instanceof Action.Found;
  }

  /** The roles that this record gives, in order of device id. */
  public List<Grant> grants() {
    return action instanceof Action.GivesRoles gives ? gives.grants() : List.of();
  }

  /** Where the device is in {@link #grants}, or a negative number. */
  public int indexOf(PublicKey device) {
    List<Grant> grants = grants();
    for (int low = 0, high = grants.size() - 1; low <= high; ) {
      int middle = (low + high) >>> 1;
      int order = grants.get(middle).device().id().compareTo(device);
      if (order == 0) {
        return middle;
      } else if (order < 0) {
        low = middle + 1;
      } else {
        high = middle - 1;
      }
    }
    return -1;
  }

  /** The role that this record gives a device, which must be among its grants. */
  public Role roleOf(PublicKey device) {
    return grants().get(indexOf(device)).role();
  }

  /** Whether this record gives the device that role or a higher one. */
  public boolean gives(PublicKey device, Role role) {
    int index = indexOf(device);
    return index >= 0 && grants().get(index).role().includes(role);
  }

  /** The epochs whose keys each of this record's wraps holds, in that order. */
  public List<Hash> deliveredEpochs() {
    if (action instanceof Action.StartsEpoch) {
      return List.of(id);
    }
    boolean delivers = action instanceof Action.Add || action instanceof Action.Repair;
    return delivers ? action.epochs() : List.of();
  }

  /** The device's wrap, or null if it has none or the parts that lead to it are not at hand. */
  public byte @Nullable [] wrapFor(PublicKey device, Function<Hash, @Nullable Part> store) {
    byte[] sheet = mayWrapTo(device) ? Wraps.sheetFor(device, parts, wrapRoot, store) : null;
    return sheet == null ? null : Wraps.find(device, sheet);
  }

  /** False only if the parts at hand show that the record wraps no key to the device. */
  public boolean mayDeliverTo(PublicKey device, Function<Hash, @Nullable Part> store) {
    byte[] sheet = mayWrapTo(device) ? Wraps.sheetFor(device, parts, wrapRoot, store) : new byte[0];
    return sheet == null || Wraps.find(device, sheet) != null;
  }

  /** The sheets of its wrapped keys, or the nodes above them. None if they lie in the record. */
  public List<Hash> parts() {
    return parts;
  }

  List<Hash> partsFor(PublicKey device) {
    return mayWrapTo(device) ? Wraps.route(device, parts, wrapRoot) : List.of();
  }

  public boolean hasSheets() {
    return !parts.isEmpty();
  }

  List<Hash> needs() {
    return needs;
  }

  private boolean mayWrapTo(PublicKey device) {
    return !(action instanceof Action.GivesRoles) || indexOf(device) >= 0;
  }
}
