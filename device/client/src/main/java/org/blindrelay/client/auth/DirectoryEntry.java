package org.blindrelay.client.auth;

import org.blindrelay.access.Credential;
import org.blindrelay.access.DeviceKeys;
import org.blindrelay.access.RevocationList;
import org.blindrelay.access.Role;
import org.blindrelay.client.EnrolledDevice;
import org.blindrelay.client.auth.keys.Grantee;
import org.blindrelay.client.names.Names;
import org.blindrelay.format.Decoder;
import org.blindrelay.format.Encoder;
import org.jspecify.annotations.Nullable;

/**
 * One enrolled device. Entries for one device merge: appointment and revocation both stick.
 *
 * @param appointment its credential as an administrator of the organization, if it is one
 * @param revoked in a note, set only by versions up to 0.2.0
 */
public record DirectoryEntry(
    String name, DeviceKeys keys, @Nullable Credential appointment, boolean revoked) {

  static DirectoryEntry decode(Decoder in) {
    String name = in.string();
    DeviceKeys keys = DeviceKeys.decode(in);
    Credential appointment = in.u8() == 1 ? Credential.decode(in.bytes()) : null;
    return new DirectoryEntry(Names.orBrief(name, keys.id()), keys, appointment, in.u8() == 1);
  }

  Encoder encode(Encoder out) {
    keys.encode(out.string(name)).u8(appointment == null ? 0 : 1);
    if (appointment != null) {
      out.bytes(appointment.encode());
    }
    return out.u8(revoked ? 1 : 0);
  }

  DirectoryEntry mergedWith(DirectoryEntry later) {
    return new DirectoryEntry(
        name,
        keys,
        appointment != null ? appointment : later.appointment,
        revoked || later.revoked);
  }

  /** The revocation list has the last word on any device that it names. */
  DirectoryEntry under(RevocationList list) {
    boolean out = list.isRevoked(keys.id()) || (revoked && !list.names(keys.id()));
    return new DirectoryEntry(name, keys, appointment, out);
  }

  DirectoryEntry withoutCutAppointment(RevocationList list) {
    return appointment != null && list.isCut(appointment)
        ? new DirectoryEntry(name, keys, null, revoked)
        : this;
  }

  boolean administers() {
    return appointment != null && !revoked;
  }

  /** An administrator of the organization administers every space, whatever a roster says. */
  boolean followsRoster() {
    return appointment == null && !revoked;
  }

  EnrolledDevice view(String person, boolean isShutOut) {
    return new EnrolledDevice(
        name,
        keys.id(),
        administers(),
        revoked,
        isShutOut && !revoked,
        person.isEmpty() ? null : person);
  }

  Grantee as(Role role) {
    return new Grantee(name, keys, role);
  }
}
