package org.blindrelay.client.auth;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.Comparator;
import java.util.Map;
import java.util.regex.Pattern;
import org.blindrelay.access.Role;
import org.blindrelay.client.Roster;
import org.blindrelay.client.names.Names;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.jspecify.annotations.Nullable;

/**
 * One thing that an admin can state about people. Its value is text, which is empty once it no
 * longer holds. Ids are in hex.
 */
record Fact(Kind kind, String subject, String object) implements Comparable<Fact> {
  static final String YES = "1";

  /** The values of a use. The first is the lesser, so no later note by another hides a claim. */
  static final String CLAIM = "1";

  static final String TOO_LATE = "2";

  /** The role of a writer who may sign off. It lies between a writer's and an admin's. */
  static final String APPROVER = "3";

  static final Fact HEIR = new Fact(Kind.HEIR, "", "");

  private static final Pattern ID = Pattern.compile("[0-9a-f]{64}");
  private static final Pattern TERMS = Pattern.compile("[0-9]{1,12} [0-9a-f]{64}");
  private static final Pattern PLACEHOLDER = Pattern.compile("invitation [0-9a-f]{16}( of .*)?");
  private static final Comparator<Fact> ORDER =
      Comparator.comparing(Fact::kind).thenComparing(Fact::subject).thenComparing(Fact::object);

  /** A lower role has lesser text. */
  private static final Map<Role, String> ROLE_VALUES =
      Map.of(Role.READER, "1", Role.WRITER, "2", Role.ADMIN, "4");

  enum Kind {
    /** A device, to the person whose it is. */
    OWNER('o'),
    /** A person's device that the last roster did not list. */
    UNLISTED('u'),
    /** A person and a team. */
    MEMBER('m'),
    /** A person and a space, or every space, to a role. */
    PERSON_ROLE('p'),
    /** The same for a team. */
    TEAM_ROLE('t'),
    /** A person, to their name if that is not the one by which facts know them. */
    NAME('n'),
    /** A person whose devices were all to be revoked. */
    DISMISSED('d'),
    /** The name of a device that is to join by invitation, to the person whose it will be. */
    AWAITED('w'),
    /** An invitation and its device's name, to when it expires and the key of its letters. */
    INVITATION('i'),
    /** An invitation and a device that asked with it, to whether another had asked before. */
    USE('c'),
    /** An invitation. */
    WITHDRAWN('x'),
    /**
     * The id of a form for all spaces and its number in order of publication, to the hashes of its
     * pieces.
     */
    FORM('f'),
    /** Such a hash, to the piece. */
    FORM_PIECE('g'),

    /** A space, to its name. */
    SPACE('s'),

    /** In a space, the namesake to which it leaves its name. */
    HEIR('h'),

    /** An invitation, to the cluster's generation in which it was made. */
    GENERATION('r');

    private final char tag;

    Kind(char tag) {
      this.tag = tag;
    }

    /** Kinds that came with one release share a note. The notes are written in this order. */
    int note() {
      if (compareTo(AWAITED) < 0) {
        return compareTo(NAME) < 0 ? 1 : 0;
      }
      return compareTo(FORM) < 0 ? 2 : compareTo(SPACE) < 0 ? 3 : 4;
    }
  }

  static Fact owner(PublicKey device) {
    return new Fact(Kind.OWNER, device.toString(), "");
  }

  static Fact space(Hash space) {
    return new Fact(Kind.SPACE, space.toString(), "");
  }

  static Fact name(String person) {
    return new Fact(Kind.NAME, person, "");
  }

  static Fact dismissed(String person) {
    return new Fact(Kind.DISMISSED, person, "");
  }

  static Fact awaited(String device) {
    return new Fact(Kind.AWAITED, device, "");
  }

  /**
   * That a device is awaited, in the only form that 0.5.0 can see and take back: its person is in a
   * team that stands for it. Any roster that 0.5.0 applies lacks the device, and so ends this.
   */
  static Fact placeholder(String person, String device) {
    String team = "invitation " + new Encoder().string(device).hash().toString().substring(0, 16);
    String plainer = team + " of " + device;
    return new Fact(Kind.MEMBER, person, Names.isFit(plainer) ? plainer : team);
  }

  static Fact use(PublicKey invitation, PublicKey device) {
    return new Fact(Kind.USE, invitation.toString(), device.toString());
  }

  static Fact generation(PublicKey invitation) {
    return new Fact(Kind.GENERATION, invitation.toString(), "");
  }

  static Fact withdrawn(PublicKey invitation) {
    return new Fact(Kind.WITHDRAWN, invitation.toString(), "");
  }

  static String valueOf(Role role) {
    return requireNonNull(ROLE_VALUES.get(role));
  }

  static @Nullable Role role(String value) {
    return Arrays.stream(Role.values())
        .filter(
            role -> valueOf(role).equals(value) || (role == Role.WRITER && value.equals(APPROVER)))
        .findAny()
        .orElse(null);
  }

  /** The fact that the same device is unlisted. */
  Fact unlisted() {
    return new Fact(Kind.UNLISTED, subject, "");
  }

  PublicKey device() {
    return PublicKey.fromHex(subject);
  }

  /** Whether it is one of a person's teams or roles. */
  boolean isPersonal() {
    return kind == Kind.MEMBER || kind == Kind.PERSON_ROLE;
  }

  /** Whether anyone's roles rest on it. */
  boolean givesRoles() {
    return isPersonal() || kind == Kind.TEAM_ROLE;
  }

  boolean isPlaceholder() {
    return kind == Kind.MEMBER && PLACEHOLDER.matcher(object).matches();
  }

  /** The same of another person. */
  Fact about(String person) {
    return new Fact(kind, person, object);
  }

  /** Of two values, the one that gives the lesser right. */
  String lesser(String one, String other) {
    return (one.compareTo(other) < 0) == (kind == Kind.UNLISTED) ? other : one;
  }

  /** Whether an honest device could have stated it with this value. */
  boolean allows(String value) {
    boolean isFlag = value.isEmpty() || value.equals(YES);
    return switch (kind) {
      case OWNER, SPACE -> isOfId() && (value.isEmpty() || Names.isFit(value));
      case UNLISTED -> isOfId() && isFlag;
      case NAME -> Names.isFit(subject) && Names.isFit(value);
      case DISMISSED -> Names.isFit(subject) && isFlag;
      case AWAITED ->
          Names.isFit(subject) && object.isEmpty() && (value.isEmpty() || Names.isFit(value));
      case INVITATION ->
          ID.matcher(subject).matches() && Names.isFit(object) && TERMS.matcher(value).matches();
      case USE ->
          ID.matcher(subject).matches()
              && ID.matcher(object).matches()
              && (value.equals(CLAIM) || value.equals(TOO_LATE));
      case WITHDRAWN -> isOfId() && value.equals(YES);
      case FORM -> object.matches("[0-9]{1,9}");
      case FORM_PIECE -> object.isEmpty();
      case GENERATION -> isOfId() && ID.matcher(value).matches();
      case HEIR -> equals(HEIR) && ID.matcher(value).matches();
      case MEMBER -> Names.isFit(subject) && Names.isFit(object) && isFlag;
      case PERSON_ROLE, TEAM_ROLE ->
          Names.isFit(subject)
              && (object.equals(Roster.EVERY_SPACE) || ID.matcher(object).matches())
              && (value.isEmpty() || role(value) != null);
    };
  }

  private boolean isOfId() {
    return ID.matcher(subject).matches() && object.isEmpty();
  }

  Encoder encode(Encoder out) {
    return out.u8(kind.tag).string(subject).string(object);
  }

  static Fact decode(Decoder in) {
    int tag = in.u8();
    for (Kind kind : Kind.values()) {
      if (kind.tag == tag) {
        return new Fact(kind, in.string(), in.string());
      }
    }
    throw new FormatException("a fact is of no known kind");
  }

  @Override
  public int compareTo(Fact other) {
    return ORDER.compare(this, other);
  }
}
