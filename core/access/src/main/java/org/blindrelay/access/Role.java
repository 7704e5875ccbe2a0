package org.blindrelay.access;

import java.util.List;
import java.util.Locale;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.FormatException;

/** What a member may do in a space. Each role includes those before it. */
public enum Role {
  /** Reads and relays documents. */
  READER,
  /** Also edits them. */
  WRITER,
  /** Also signs them off. */
  APPROVER,
  /** Also grants, removes and admits. */
  ADMIN;

  private static final List<Role> BY_CODE = List.of(READER, WRITER, ADMIN, APPROVER);

  public boolean includes(Role other) {
    return compareTo(other) >= 0;
  }

  /** The role with this name, in any case. */
  public static Role parse(String name) {
    for (Role role : values()) {
      if (role.name().equalsIgnoreCase(name)) {
        return role;
      }
    }
    throw new FormatException(
        "'" + name + "' is not a role. Use reader, writer, approver or admin.");
  }

  static Role decode(Decoder in) {
    return BY_CODE.get(in.varint(BY_CODE.size() - 1));
  }

  void encode(Encoder out) {
    out.varint(BY_CODE.indexOf(this));
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
