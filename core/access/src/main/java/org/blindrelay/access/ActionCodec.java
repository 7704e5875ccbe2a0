package org.blindrelay.access;

import static org.blindrelay.format.FormatException.check;

import java.util.ArrayList;
import java.util.List;
import org.blindrelay.access.Action.Add;
import org.blindrelay.access.Action.Admit;
import org.blindrelay.access.Action.Dating;
import org.blindrelay.access.Action.Erase;
import org.blindrelay.access.Action.Found;
import org.blindrelay.access.Action.Level;
import org.blindrelay.access.Action.Note;
import org.blindrelay.access.Action.Proof;
import org.blindrelay.access.Action.Remove;
import org.blindrelay.access.Action.Repair;
import org.blindrelay.access.Action.Request;
import org.blindrelay.access.Action.RequestErasure;
import org.blindrelay.access.Action.Rotate;
import org.blindrelay.access.Action.Upgrade;
import org.blindrelay.access.Action.Witness;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Domain;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.FormatLevel;
import org.blindrelay.format.FormatVersion;
import org.blindrelay.format.Hash;
import org.blindrelay.format.NewerFormatException;
import org.blindrelay.format.PublicKey;

/** An action's one encoding: a tag, then its fields in order. */
final class ActionCodec {
  private static final int FOUND_V0_1 = 1;
  private static final int ADD = 2;
  private static final int REMOVE = 3;
  private static final int ROTATE = 4;
  private static final int REQUEST = 5;
  private static final int REPAIR = 6;
  private static final int ADMIT = 7;
  private static final int NOTE = 8;
  private static final int ROTATE_WITHHELD = 16;
  private static final int FOUND_V0_3 = 17;
  private static final int UPGRADE_V0_3 = 18;

  private static final int REMOVE_REVOKED = 20;
  private static final int DATING = 21;
  private static final int WITNESS = 22;
  private static final int PROOF = 25;

  private static final int FOUND_V0_4 = 32;
  private static final int UPGRADE_V0_4 = 33;
  private static final int REQUEST_ERASURE = 34;
  private static final int ERASE = 35;

  private static final int FOUND = 48;
  private static final int UPGRADE = 49;
  private static final int LEVEL = 64;

  private ActionCodec() {}

  static void encode(Action action, Encoder out) {
    if (action instanceof Found found) {
      out.u8(foundingTag(found.version()));
      out.bytes(found.credential()).id(found.commitment()).bytes(found.sealedName());
      encode(found.grants(), out).bytes(found.sealedNames());
    } else if (action instanceof Add add) {
      encode(add.grants(), out.u8(ADD).ids(add.epochs())).bytes(add.sealedNames());
    } else if (action instanceof Remove remove && remove.citesRevocation()) {
      out.u8(REMOVE_REVOKED).id(remove.device()).ids(remove.kept()).ids(remove.overruled());
      out.bytes(remove.revocation());
    } else if (action instanceof Remove remove) {
      out.u8(REMOVE).id(remove.device()).ids(remove.kept()).ids(overruled(remove));
      out.varint(remove.erase() ? 1 : 0);
    } else if (action instanceof Rotate rotate) {
      out.u8(rotate.withheld() ? ROTATE_WITHHELD : ROTATE);
      out.id(rotate.commitment()).ids(rotate.epochs()).bytes(rotate.sealedKeys());
    } else if (action instanceof Request request) {
      out.u8(REQUEST).ids(request.epochs()).id(request.encryptionKey());
    } else if (action instanceof Repair repair) {
      out.u8(REPAIR).ids(repair.epochs()).id(repair.repaired());
    } else if (action instanceof Admit admit) {
      out.u8(ADMIT).ids(admit.bundles());
    } else if (action instanceof Note note) {
      out.u8(NOTE).ids(note.epochs()).bytes(note.sealedEntries());
    } else if (action instanceof Upgrade upgrade) {
      out.u8(upgradeTag(upgrade.version()));
    } else if (action instanceof Level raised) {
      out.u8(LEVEL).varint(raised.level().number());
    } else if (action instanceof RequestErasure request) {
      out.u8(REQUEST_ERASURE).ids(request.documents()).ids(request.withdraws());
    } else if (action instanceof Erase erase) {
      out.u8(ERASE).ids(erase.documents()).ids(erase.requests()).varint(erase.items().size());
      erase.items().forEach(each -> ErasedItems.encode(each, out));
    } else if (action instanceof Dating dating) {
      out.u8(DATING).id(dating.device()).id(dating.decision()).varint(dating.cutoffs().size());
      dating.cutoffs().forEach(out::bytes);
    } else if (action instanceof Witness witness) {
      out.u8(WITNESS).id(witness.device()).id(witness.decision());
      out.ids(witness.bundles()).ids(witness.records()).varint(witness.lost() ? 1 : 0);
    } else if (action instanceof Proof proof) {
      out.u8(PROOF).id(proof.device()).id(proof.decision());
      out.ids(proof.bundles()).ids(proof.records()).bytes(proof.receipts());
    }
  }

  static Action decode(Decoder in) {
    return switch (in.u8()) {
      case FOUND -> founding(in, FormatVersion.V0_5);
      case FOUND_V0_4 -> founding(in, FormatVersion.V0_4);
      case FOUND_V0_3 -> founding(in, FormatVersion.V0_3);
      case FOUND_V0_1 -> founding(in, FormatVersion.V0_1);
      case UPGRADE -> new Upgrade(FormatVersion.V0_5);
      case UPGRADE_V0_4 -> new Upgrade(FormatVersion.V0_4);
      case UPGRADE_V0_3 -> new Upgrade(FormatVersion.V0_3);
      case LEVEL -> level(in.varint(Integer.MAX_VALUE));
      case ADD -> new Add(epochs(in), grants(in), in.bytes());
      case REMOVE -> removal(in.publicKey(), in.hashes(), in.hashes(), in.varint(1) == 1);
      case REMOVE_REVOKED ->
          Remove.ofRevoked(in.publicKey(), in.hashes(), in.hashes(), revocation(in));
      case ROTATE -> new Rotate(in.hash(), epochs(in), in.bytes());
      case ROTATE_WITHHELD -> new Rotate(in.hash(), epochs(in), in.bytes(), true);
      case REQUEST -> new Request(epochs(in), in.hash());
      case REPAIR -> new Repair(epochs(in), in.hash());
      case ADMIT -> new Admit(in.hashes());
      case NOTE -> new Note(epochs(in), in.bytes());
      case DATING -> new Dating(in.publicKey(), in.hash(), cutoffs(in));
      case WITNESS ->
          new Witness(in.publicKey(), in.hash(), in.hashes(), in.hashes(), in.varint(1) == 1);
      case PROOF -> new Proof(in.publicKey(), in.hash(), in.hashes(), in.hashes(), in.bytes());
      case REQUEST_ERASURE -> new RequestErasure(PackedTopics.decode(in), in.hashes());
      case ERASE -> new Erase(PackedTopics.decode(in), in.hashes(), new ErasedItems(in));
      default -> throw new NewerFormatException("an access record");
    };
  }

  private static Level level(int number) {
    if (number > FormatLevel.NEWEST.number()) {
      throw new NewerFormatException("an access record");
    }
    check(number > FormatLevel.OLDEST.number(), "nothing is raised to the oldest level");
    return new Level(FormatLevel.upTo(number));
  }

  private static int foundingTag(FormatVersion version) {
    return switch (version) {
      case V0_1 -> FOUND_V0_1;
      case V0_3 -> FOUND_V0_3;
      case V0_4 -> FOUND_V0_4;
      case V0_5 -> FOUND;
    };
  }

  private static int upgradeTag(FormatVersion version) {
    return switch (version) {
      case V0_1 -> throw new IllegalArgumentException("nothing is upgraded to the first rules");
      case V0_3 -> UPGRADE_V0_3;
      case V0_4 -> UPGRADE_V0_4;
      case V0_5 -> UPGRADE;
    };
  }

  private static Found founding(Decoder in, FormatVersion version) {
    return new Found(in.bytes(), in.hash(), in.bytes(), grants(in), in.bytes(), version);
  }

  private static Encoder encode(List<Grant> grants, Encoder out) {
    out.varint(grants.size());
    grants.forEach(grant -> grant.role().encode(grant.device().encode(out)));
    return out;
  }

  private static List<Grant> grants(Decoder in) {
    List<Grant> grants = new ArrayList<>();
    PublicKey last = null;
    for (int left = in.varint(Action.MAX_GRANTS); left > 0; left--) {
      DeviceKeys device = DeviceKeys.decode(in);
      check(last == null || last.compareTo(device.id()) < 0, "grants are not in order");
      last = device.id();
      grants.add(new Grant(device, Role.decode(in)));
    }
    return grants;
  }

  private static List<byte[]> cutoffs(Decoder in) {
    List<byte[]> cutoffs = new ArrayList<>();
    for (int left = in.varint(Dating.MAX_CUTOFFS); left > 0; left--) {
      cutoffs.add(in.bytes());
    }
    return cutoffs;
  }

  private static byte[] revocation(Decoder in) {
    byte[] entry = in.bytes();
    check(
        entry.length > 0 && entry.length <= Remove.MAX_REVOCATION_BYTES,
        "the revocation in a removal must have from 1 to 4,096 bytes");
    return entry;
  }

  /**
   * A closing has no tag of its own. Every later removal needs it, and so would be lost on a device
   * of an earlier release that could not store it.
   */
  private static List<Hash> overruled(Remove remove) {
    Action.Demotion closes = remove.closes();
    List<Hash> ids = new ArrayList<>();
    if (closes != null) {
      ids.add(closingMark(closes.role()));
      ids.add(closes.grant());
    }
    ids.addAll(remove.overruled());
    return ids;
  }

  private static Remove removal(PublicKey device, List<Hash> kept, List<Hash> ids, boolean erase) {
    for (Role role : List.of(Role.READER, Role.WRITER)) {
      if (!erase && ids.size() >= 2 && ids.get(0).equals(closingMark(role))) {
        return Remove.closing(
            device, kept, ids.subList(2, ids.size()), new Action.Demotion(ids.get(1), role));
      }
    }
    return new Remove(device, kept, ids, erase);
  }

  private static Hash closingMark(Role role) {
    Encoder mark = Domain.DEMOTION.begin();
    role.encode(mark);
    return mark.hash();
  }

  private static List<Hash> epochs(Decoder in) {
    List<Hash> epochs = in.hashes();
    check(
        !epochs.isEmpty() && epochs.size() <= Action.MAX_EPOCHS,
        "an access record must name from 1 to 16 epochs");
    return epochs;
  }
}
