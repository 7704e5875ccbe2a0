package org.blindrelay.fleet.run;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.blindrelay.client.AttachmentInfo;
import org.blindrelay.client.Document;
import org.blindrelay.client.Space;
import org.blindrelay.fleet.record.DeviceRecord.Read;
import org.blindrelay.fleet.record.Fingerprints;
import org.blindrelay.fleet.workload.Names;

/** A whole document as a device read it, photos included. Boiling it down is a separate step. */
public record Reading(int space, long number, JsonObject value, long photos, List<Integer> unsent) {
  private static final Set<String> NOT_FIELDS = Set.of(Names.TEXT, Names.LIST, Names.COUNTER);

  /**
   * A photo may be missing if the device says that it was not sent. The checks decide if rightly.
   */
  static Reading read(Space from, int space, long number) {
    Document document = from.document(Names.document(number));
    JsonObject value = document.read();
    long photos = 0;
    List<Integer> unsent = new ArrayList<>();
    for (AttachmentInfo file : document.attachmentInfo()) {
      String name = file.name();
      if (file.status() == AttachmentInfo.Status.NOT_SENT) {
        unsent.add(Fingerprints.of(name));
        continue;
      }
      ByteArrayOutputStream photo = new ByteArrayOutputStream();
      document.attachment(name, photo);
      photos += Fingerprints.of(name, photo.toByteArray());
    }
    return new Reading(space, number, value, photos, unsent);
  }

  /** Stands for a document's name, value and photos. */
  public static long fingerprint(Space from, int space, String name) {
    Reading reading = read(from, space, Names.documentNumber(name));
    return Fingerprints.of(name + reading.value) + reading.photos;
  }

  Read digest(int mark) {
    Map<Integer, Integer> fields = new HashMap<>();
    for (Map.Entry<String, JsonElement> member : value.entrySet()) {
      if (!NOT_FIELDS.contains(member.getKey())) {
        fields.put(
            Names.fieldNumber(member.getKey()), Fingerprints.of(member.getValue().getAsString()));
      }
    }
    long counter = value.get(Names.COUNTER).getAsLong();
    return new Read(
        space, number, mark, counter, fields, photos, unsent, Fingerprints.of(value.toString()));
  }
}
