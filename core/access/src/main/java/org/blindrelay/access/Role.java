package org.blindrelay.access;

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
  /** Also grants, removes and admits. */
  ADMIN;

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
    throw new FormatException("'" + name + "' is not a role. Use reader, writer or admin.");
  }

  static Role decode(Decoder in) {
    return values()[in.varint(values().length - 1)];
  }

  @SuppressWarnings("EnumOrdinal") // The order is the roles' rank, and is fixed by the format.
  void encode(Encoder out) {
    out.varint(ordinal());
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
